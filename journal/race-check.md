# The race check

## The problem

The two-stage engine found races as a side effect of its concurrent replay, with a sign test over requests. It needed 24 of them,
and counted a row once. So a lost update of one hot row passed (M8), as did a race in a row with a generated foreign key (LEDGER-1)
and a swap of a short value in a call to a stub (DELTA-2). The branch engine has one request in flight, and found no race at all.

## Options

| Option | Result |
|---|---|
| A sampled concurrent run, compared with production | Not built. It has the old engine's causes: production's order is unknown, so every difference needs a statistical excuse |
| Hold A at one point, run all of B, release A | Not built. A virtual clock is one per sandbox, so A's timer fires as soon as time advances for B's. It also takes one execution for each point |
| Give calls and statements a virtual latency, and vary B's offset | Chosen. A timer needs no special case, and one lockstep execution puts B into every window of A when both have one route |
| Compare each field with either order | Rejected on paper: in a double submit, A charges as in one order and B as in the other |
| Execute only the candidate until something is suspected | Rejected on paper. It halves the cost, but leaves the spare pair's sides with different caches, and the next repetition on that pair would blame the candidate |

A statement is held by a futex in the branch's shared memory, after it has its snapshot. Holding it before that would need a hook
in the protocol. A slow statement is a legal schedule too, and a read followed by a write is split either way.

Redis has no hold for one command. `CLIENT PAUSE WRITE` gives one: both requests make their reads, and then all writes continue.

## Wrong guesses

- **Only requests that overlapped in production.** The two cases for M8 send their requests one at a time, and the old engine
  overlapped them itself. Two sessions' requests of one route are therefore always a pair. Requests of two routes are not, since a
  webhook can follow from a checkout.
- **The same offset tests the control alike.** A candidate with one more query has its window at another time. A lost update that
  both versions have would then be the candidate's alone, so the control also gets the offsets of its own steps.
- **One result per order is a reference.** A branch is reset between trials, and a cache in the process is not. What a trial
  returns then depends on the trial before it. A confirmation runs each kind of trial after each kind, and excuses what varies.
- **Any changed value in a call to a stub is a race.** A gauge of requests in flight is 2 in every overlap. The old engine looked
  for the value in the other request, where a quantity of 1 matched. Now it must be what the other request sends in that field.

- **The earlier request's state serves both.** It lacks the cart that the later session has created since, and the later state lacks the
  cart that the earlier request has consumed, so 4 of 4 pairs of a checkout were skipped (TIMELINE-9). Applying all of production's commits in between
  would need a patch of any size. Reverting only the earlier session's commits on the later state needs a few rows.
- **A check can run inside its request.** That held the verdict, and the session, for as long as a spare pair takes to start. In the background, a failover
  can lose a check, so the number of planned checks is committed with the verdicts, and the gate needs one that has finished.

- **Every route that changes rows can then be checked.** In the short accuracy test, the unchanged candidate had 2 of 2 pairs of one route skipped, and
  4 of 4 of another in one run. So skipped pairs fail the gate only if no such route was checked.

## Pending checks at a failover

They were lost (RACE-2). The next owner checks the first pair of each class at once, so a race passed only on a route without two further requests, as near the end of a range. Only the last option was built.

| Option | Objection |
|---|---|
| Fail the gate for a planned check without a result | It failed correct candidates, and was removed. |
| Keep the cursor before the newer request of each pending check | Verdicts, and the partitions that wait for them, would wait for every check. The older request is committed by then. A check that crashes its environment would stop the partition. |
| Replay from the oldest pending check, and discard the repeated verdicts | It lengthens each failover, and the repeated requests would add their differences a second time. |
| Commit the pending pairs, and let the next owner check them | Chosen. It needs an engine on states before the cursor, since newer rows would make the checks skip. |

The pairs are an attachment of each commit, because a summary is only ever merged, and cannot forget one. That engine can need a state server of its own, so the next owner first waits a minute, or until its last
verdict, for another check of the same class. If the engine fails, its pairs count as not checked.

## Cost

A check without a suspicion is two or three trials of two requests, and up to five if their order matters. A class of pairs gets
one check for each power of 3 of its pairs: 5 for 100 requests, and 13 for a million. A confirmed race costs 40 to 190 trials and three
restarts of a spare pair, once for each pair of routes. The share of a run's time was not measured.

## The budget and the confirmation that were chosen

Pairs are counted by their routes, and by whether they conflict: they write one stored row, or are writes with one target and
body. The 1st, 3rd, 9th, 27th and so on of each such class are checked, with the recent partner whose request differs most. All classes
of two routes together get 8 checks, and one more for every 200 requests. A check with more than four executions counts as several.
These counts are for each partition and generation.

From its 243rd pair on, a check of one route has one simultaneous overlap for every 81 pairs so far, and at most 243.

A suspected race is confirmed twice, the second time on new processes. Each confirmation repeats both orders, and excuses the
fields that vary without an overlap. It then needs 12 overlaps in which the candidate equals neither order, among at most 60 for each simultaneous overlap of the check.
The control gets the same overlaps and up to 48 other offsets, and every field in which it equals neither order is excused. A version
that is its own control is therefore blamed with a probability of at most 2⁻²⁴ for each field of a check.
