# What measuring noise and confirming mismatches costs

## Problem

The short accuracy test failed once in CI, and took 870 to 1,200 s for about 1,800 requests. On `checkout` with 8 partitions, each partition
learned the same noise and confirmed the same mismatches.

## Verdicts that depended on chance

| Symptom | Cause | Fix |
|---|---|---|
| A pickup was `not_reproduced` in a stub call | The outbox poller ran before the response on one side and after it on the other. The two effects were paired, and only the late one was removed. It also ran, unnoticed, in rounds with a running clock. | A pair is late if either effect is. A running clock makes every effect a possible job's. The clock runs only for a number that the control has never varied in. |
| 11 checkouts were `nondeterministic` in a four-digit PIN | The same poller made two rounds differ in their rows, and such a pair teaches no value. The PIN was then blamed on a second control, and stayed uncheckable. | A value that is blamed on a second control is learned first, and is uncheckable only if that does not help. |
| 5 requests were `state` in a random banner | Another route had changed the profile, so the request searched again. That discarded the rounds which had reproduced it. Its failure then suspended the field's measurement. | A second search that chooses the same execution keeps its rounds. A field with few values gets 12 rounds without a measurement too. |
| 3 pickups were mismatches in a random choice of provider | The control took production's path in 8 of 10 rounds, and the candidate never. Only new processes make a path count as random, so 8 rounds sufficed, which chance passes once in 6,600 times. The other two requests then needed only 2. | A field in which the control has varied at all needs 20 rounds, and later 8. |

The CI run left no log, so the first two causes are inferred. A local run had the poller's differences in several rounds of checkouts and pickups, and no later run had any.
The first guess for the PIN was its largest measured distance, but that grows with each round.

### Error rates, measured by simulation

One of three later runs had 16 false mismatches in the order of a set, which follows each process's hash seed. A run takes ten minutes, so the test's random fields were
then given to the simulated worker of `crates/diff/tests/comparison`, with 1,500 or 3,000 seeds each. The table has the seeds with any false mismatch.

| Field | Before | After | Cause, and fix |
|---|---|---|---|
| A set of 8 in each process's order | 22 of 3,000 | 0 | The 14 rounds that find an inversion use the same processes, and only 5 new ones confirmed it. It now needs 12, as other noisy fields do. |
| One of 3 banners, after a real regression in request 1, 2 or 5 | 28, 18 and 8 of 1,500 | 4, 4 and 0 | A known regression needed 2 rounds, in which a choice that the control has rarely shown is likely. A random field now needs 8. |
| The same without a regression | 2 of 3,000 | Not changed | The control had one value in every pair of rounds with equal inputs, so the choice was not learned as random. That also causes the rest of the row above. |
| A PIN, a reference, a ULID, a 52-bit number, two tokens and a choice of provider | 0 | | The provider left up to 4 requests inconclusive in about 1% of the seeds. |

The first guess was that the confirming processes were not distinct. A real run with 300 such sets had no mismatch, and the trace of the failure fits five distinct pairs.

## Executions by purpose

These are from the live run of the short accuracy test, counted by each execution's caller in a temporary trace. The machine had a load average of 80 to 150, so times are omitted.

| Purpose | Per 100 requests before | After skipping repetitions for chance |
|---|---|---|
| First execution | 100 | 100 |
| Repeating the session | 88 | 28 |
| Further rounds, mostly second draws | 41 | 31 |
| Observing and checking jobs | 32 | 23 |
| Other sessions' patched rows | 18 | 23 |
| Search | 15 | 7 |

The first column covers the run's first 592 requests, and the second all 879. The scheduler also changed between them, and added 12 checks of open windows.
A round that differed from the first execution repeated the whole session, to see whether memory explained it. For a random choice it did so half the time, and each
further round then restarted a pair. Now a difference only in fields where the control varies repeats nothing.

## Options

| Option | Result |
|---|---|
| **One profile for a run's partitions in a worker**, behind a read-write lock | Chosen. On `checkout`, two workers with four partitions each confirmed the four kinds 8 times in all. |
| Storing the profile in the log | Not built. Each worker and each run still measures again. |
| One lock for each route during a confirmation | The three kinds of the checkout route took 33 s in series, and held back all later verdicts. **The lock is now for a route and a field**, and the five pairs start together. The seven confirmations of one later run ended within 15 s of each other, at a load average of 150. |
| Taking a kind as confirmed by other requests on the serving pairs | Rejected. Those requests are selected for differing, so a choice that each process makes once would pass. |
| Fewer than 1,024 draws before a random value needs one round | Rejected. They find a value that one branch derives from the request, and cost at most 512 executions for each route and worker: about 600 of 7,626 on `checkout`. |
| **One round for a value with a constant part**, if its length is fixed and only drawn bytes differ | Chosen. Such a field, like one that had repeated a value, used to need two rounds forever. Three such formats now need at most 1.05. A four-digit PIN and a choice still need two. |

## Durations, choices and padding

- A constant was taken for a duration if it fitted the real latencies within half its change (DURATION-1). In virtual time a duration is exact, so it must now fit within its rounding.
- A field that had passed the test for a fixed choice was tested again only after 32 equal values (M10). Now a surplus of two standard deviations starts tests, and passed ones back off.
- Counting several zeros of a padded code as independent evidence would blame a field whose values are mostly small. Three suspicious draws buy further rounds instead (VALUE-2).

## The numbers of rounds that were chosen

A difference of the candidate is confirmed before it counts, because a correct service can also choose at random, for each request or once in each process.

| Difference | It must appear in |
|---|---|
| The first in a field of a route, in each worker | 8 rounds, 5 of them in different processes of each side. If the field is noisy or an unordered array, 12 processes. |
| A later one in that field | The first round, if it is in a response or a call where the control never varies, 8 rounds if the field is random, and otherwise 2 |
| One where the control's own path varies, as with a random choice of provider | 20 rounds in which only the control takes production's path, or the rounds in which both take it |
| One where the control has varied, but not on new processes | 20 rounds the first time, and then 8 |
| A timeout | 2 rounds |

A request has at most 64 rounds on one state. Other requests continue meanwhile, but the partition commits its verdicts in order, so theirs appear later.

## The tests of random values that were chosen

In a text, a path or a token, only the terms that vary are noise. Further rounds of a request find what a format cannot.
A random value needs none once its field has had 1,024, unless it has occurred before, or has a constant part and differs in its length or in a byte that has never varied.

| In the rounds of one request | Result |
|---|---|
| Each side has its own constant value, word or character within the noise, 14 times | `changed`, unless restarts show that each process draws it |
| Two elements of a shuffled array have opposite orders on the sides, 14 times. Five elements are followed. | `reordered` |
| The candidate has one value in 16 rounds with new processes in which the control has another | `reused`. A field that passes is tested again for a value that the candidate has clearly more often than the control. |

The claims of a JSON Web Token are compared with the control's, as
`FIELD.(claims).NAME`. Two random values of four characters or more must be equal on both sides or on neither. One of eight or more must be a part of another, as in `order-TOKEN`, on both sides or on neither. In a row, which has no value of production's, no more words may differ than have
varied at once. A random value is `reused` if the candidate repeats it within about 65,000 random values, in a field where the
control has repeated none. Its first occurrence is found only if that request is executed again. All of a field's values are `reused` once
the candidate has repeated 22 values, and six more for each that the control has, or has always had `0` as the first or last character
while the control had another 24 times. After three such values, one request is repeated until that is decided.
