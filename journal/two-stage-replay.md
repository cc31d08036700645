# Suspects are executed again, alone, on production's state and time

Commit 2303358 is the last release, and 20049cf's parent the last commit, with the machinery that this replaced: scores that
attributed rows and calls, pacing, race detection, live tables, delay reports, and noise recognized by its shape.
[row-attribution](row-attribution.md), [calls-without-context](calls-without-context.md), [live-tables](live-tables.md),
[background-tasks](background-tasks.md), [interceptor-delays](interceptor-delays.md) and
[wall-clock-steps](wall-clock-steps.md) describe it.

## The problem

A sandbox had a snapshot and the writes of replayed requests. That is production's state only if nobody else writes a
customer's rows, which was true of our own workloads and of nothing else.

| Workload | Result at 2303358 |
|---|---|
| A small marketplace against itself, 5,670 requests | 63% to 64% matched, with 0, 18 and 78 false mismatches in three runs |
| Its regressions that need another actor's write | 0 of 531 found |
| `delivery` | 24% to 25% correct, 180 to 235 false mismatches, 7 regressions never found |
| Vendure against itself | 76% matched, with 10 false mismatches |

## Options

| Option | Outcome |
|---|---|
| More rules in the scoring | Rejected. Each rule had fixed one workload, and the state was still wrong. |
| Only lanes | Rejected. It saves about a fifth of the cores by estimate, but sees no race and no state in memory. |
| Production's change log in place of the control | Rejected. The log has other writers' rows, so an omitted write passes: 492 of 492 in a prototype. |
| Batches that are bisected on a difference | Not built. The prototype needed 2.0 to 6.5 executions per request, and patches in batches were untested. |
| A branch of the overlay for each time slice | Not built. It is the only layout that is estimated to scale to 20,000 requests/s, but slices cannot pass patches on. |
| Lanes that only go forward | Rejected. The search needs earlier states, and the log's old values reverse a transaction as cheaply as an undo. |
| A third instance that measures noise | Rejected. Repeating the control shows the same, and costs nothing for matches. |
| **Two stages** | Chosen. The concurrent replay can only say `match`, so none of its guesses can blame the candidate. |

## What the prototype got wrong, and the remedies

| Variant | Result | Remedy |
|---|---|---|
| Accept any state with production's response | With commit times 5 or 20 ms early, 116 or 471 false matches of 492: the idempotent checkout returned its stored response | The control's transactions must be production's next ones |
| Forget the candidate's own writes | 1,476 false matches of 1,476, where it misread its new column | Patches |
| Patch whole rows | 1,564 false mismatches, because that reverted other actors' later writes | Patch columns |

## Wrong guesses while building it

- **Backoff counted attempts in flight.** Eight lanes used up the free attempts before any had returned. Recall on the
  marketplace was 159 of 164 and 70 of 112, and is 536 of 536 since only failures count. Long waits do count in flight, because a batch plans them all at once.
- **A poller was a request's late effect.** It caused false mismatches and failed undos. Jobs are now found by watching a
  restarted service that gets no request.
- **A job's effect was the request's if they shared an identifier.** The outbox row names the order, and on a loaded host
  the poller ran in flight in all eight rounds: one false mismatch and four inconclusive verdicts in 3,031. The exception is gone.
- **The closest state was the one with the fewest differing fields.** Before its random values were measured, a checkout
  differed in five fields on the right state, and only in the missing charge after its own commit. Half of the checkouts were
  inconclusive. A missing call now outweighs any values, and a write is measured before a stored response is accepted.
- **A lane is always worth trying.** `pantry` stores the hash of its session token, so no masked cookie finds its row. Each lane
  spent 20 s on restarts to explain a 401, and on 8 cores 81% of the verdicts were `budget`. Another status is no longer
  measured, and a route backs off from lanes that do not reproduce it.
- **Noise is known before effects are paired.** The concurrent replay is half a minute ahead of the first measurement, so all
  of its first transactions stayed unpaired. They are paired again when the profile grows.
- **A sample of matches can be skipped under lag.** After a sample had found a wrong late row, a live run that lagged passed 7
  more. Such a route's requests are now suspects.
- **A request is complete one call window after its response.** After a worker's pause, its rows had only just been read and had
  no contenders yet. The promise check found three wrong rows that were matches in 29,254 requests; this is the likely cause.
- **A value that production has must have varied.** Production had no such cookie at all, and two of Vendure's requests
  were false mismatches.
- **A noisy field needs five restarts.** A choice among five values was undersampled, so it takes twelve.
- **`unitPriceWithTax` looks random.** It became the key `{}`, and stale prices were blamed on masking.
- **Any differing serial is a new key.** The token of `INV-103` was `YBB-126`, so order 126 became an older order, and a token
  learned from that response gave a false mismatch. Digits in a text are no key if the control's value is already known.
- **The newest 32 tokens with separators are enough.** A long session learned that many URLs, and lost its access token. With
  both fixes, `pantry` against itself went from 68% to 100%.
- **Every route that a sample caught is suspect.** Without lanes, that sent whole routes to session replays, and the promise check
  timed out. It now holds only with lanes.
- **Waiting for a recorded late call measures the settle time.** It did not, so the task's rows had no contender. Seven of 34 wrong late
  rows were matches in a lagging run, and one of 30 and one of 24 after the fix.
- **A lagging run can skip every verification.** It then passed `undefined-undefined` as a token, 3 times in 13. Only the 1% sample gives way now.
- **One draw shows that a value is random.** A request that only a lane reproduces has one execution, so each partition's first constant passed.
- **Order by start puts a write before its retry.** In a double submit the later request can take the lock. A request that wrote
  nothing, or mismatched, is executed again after those that it overlaps, and a patch counts only from its commit time. The first
  version withheld the patches of a write that was waiting for that, and 3 of 110 retries matched again.
- **A value that differs at another time is noise.** A refund that depended on the order's age was production's at the request's end. It was
  learned as derived, and the regression in it matched.
- **A candidate with production's order is right.** The reverse of two addresses sorted by token is production's order half of the time.
- **A stale cache cannot be reproduced.** It cost 0.05% of `delivery`. The response has the old value, which finds the update in the change log.
- **Production's response is the reference.** While its database was down it answered 503, and a run without a control had 818 false
  mismatches. After those were inconclusive, 449 remained in the same sessions, where the replay had made the failed write.
- **A session starts at its first response.** A generation that was cut during that request had its row, which was then written twice.
- **Two samples show a hash's characters.** Vendure's bcrypt hash at startup lacked `.` or `/` in both, and the gate failed against itself in two runs of three.

## Still wrong

The first occurrence of a rare constant in a random field matches unless it is executed again. An outbox whose poller deletes its rows made
lanes fail 81 times at a load average of 20 to 80; the likely cause is that it wins each of the four attempts to apply production's delete.
Once a verified match turns out to be a mismatch, its whole route is suspect. With the fault test's single route, 86% of the verdicts were then `budget`.

## Costs

[Its own entry](reexecution-throughput.md) has the work on throughput. A round of `delivery` takes 20 to 60 ms. The tail is in measurements that a partition makes once: on a loaded machine, 10 to
20 s to start a lane or to confirm a field's first mismatch, and 2 minutes for Vendure, which takes 10 s to start.
A later run measures again. Storing the profile would remove that, but a stored profile can outlive the behaviour that it excuses.

`replay` and `diff` together are not smaller than the 16,900 lines that they had.
