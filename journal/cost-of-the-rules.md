# What the rules on evidence, states and sessions cost

The fixes for [evidence](evidence.md), [verified states](state-verification.md), [own values](own-values.md), [patches](patches.md) and [restoration](restoration.md) were timed together.
The method is that of [the first table](where-time-goes.md): release builds, 32 idle cores, default settings, and three alternating runs. *Before* is 18e141cc. *After* is abea4461 for
`checkout` and `orders`, with 20 s of traffic, and 26f2ca36 for `delivery`, with 30 s and a timeout of 110 s.

| Workload | Correct verdicts/s | CPU ratio | Requests without a correct verdict |
|---|---|---|---|
| `checkout`, before | 1,642; 1,831; 1,744 | 10.8; 9.8; 9.3 | 0 of 58,834 in each run |
| `checkout`, after | 1,299; 1,205; 1,306 | 10.5; 11.6; 11.5 | The same |
| `orders`, before | 906; 886; 908 | 11.5; 13.5; 12.8 | 6; 4; 4 of 39,546, all inconclusive |
| `orders`, after | 817; 815; 795 | 14.2; 13.8; 14.4 | 0 in each run |
| `delivery`, before | 10.8; 9.2; 11.7 | 164; 196; 168 | 80%; 84%; 78%, at the timeout |
| `delivery`, after | 10.3; 8.9; 12.3 | 177; 189; 152 | 81%; 84%; 78% |

No run had a false verdict.

- **`checkout` is 26% slower at the median.** It ends after 45 to 49 s instead of 32 to 36 s. Its counts of first executions, rounds and race trials are the same, and first
  executions take 185 to 203 s instead of 167 to 183 s in all. The first guess was a wait, which was wrong: see below.
- **`orders` is 10% slower.** It has about 750 executions for searches, which were not among its six largest kinds of work before. Its inconclusive verdicts are gone.
- `delivery` is unchanged within its spread.
- None of the six runs of `checkout` stalled, so they neither confirm nor refute the fix of [HELD-1](bugs/held-1-cost-confirmation.md).

No single change was timed. Each bug's file has its count of executions.

## The loss of `checkout` is the worker's CPU time

Three alternating runs with 12 s of traffic printed the waits too. They were alike, apart from the wait for a turn on the serving pair. The worker's CPU time per verdict was 2.4, 2.4 and 2.8 ms at 18e141cc, and 3.7, 3.7 and 3.6 ms at
2ae99202. The rates were 1,263, 1,204 and 1,055 against 953, 950 and 935.

A profile on a loaded machine was flat, except for `list_substitutions`. Each mismatch visited all retained writes to its tables, even if its fields needed no substitute. That is now skipped. It explains at most a part of the loss.

## The fixes for false blame, bounds and exact comparison

*Before* is 2ae99202. *After* is cff2ce28 for `checkout`, and 8e0aa2d7 for the others. The traffic and timeouts are those of [the documented table](../docs/performance.md#the-replay-benchmark). No run had a false verdict.

| Workload | Correct verdicts/s | CPU ratio | Other |
|---|---|---|---|
| `checkout`, before | 1,079; 917; 1,033 | 9.2; 10.8; 9.4 | The worker had 3.2, 3.6 and 3.5 ms per verdict |
| `checkout`, after | 1,133; 1,061; 667 | 12.5; 9.2; 13.8 | 3.0, 3.1 and 4.0 ms. The third run waited 262 s for its host's CPUs |
| `orders`, before | 821; 741; 810 | 15.7; 16.9; 15.4 | All correct |
| `orders`, after | 793; 867; 802 | 14.4; 14.9; 15.8 | All correct, with 6% more rounds |
| `delivery`, before | 5.9; 10.1; 12.4 | 345; 216; 187 | 20%, 33% and 41% at the timeout. The first run waited 144 s for its host's CPUs, together with that of `orders` |
| `delivery`, after | 8.1; 8.7; 6.9 | 240; 172; 271 | 27%, 28% and 24% |

No difference exceeds the spread. But both undisturbed runs of `delivery` before are faster than all three after. It now has 1.5 race trials for each first execution instead of 1.2 to 1.4, and those are its largest work.

## The fixes for delayed and derived writes, locks and connections

*Before* is d3cd5e66, and *after* is 3dbbc6c6, which precedes the repairs of AFTER-1 to AFTER-11 and FOLLOWUP-1 to FOLLOWUP-7. The traffic is as above. No run had a false verdict.

| Workload | Correct verdicts/s, before | After | CPU ratio, before | After |
|---|---|---|---|---|
| `checkout` | 1,249; 1,069; 1,106 | 1,173; 1,091; 1,238 | 10.2; 11.1; 10.6 | 10.5; 9.4; 8.5 |
| `orders` | 897; 730; 839 | 873; 744; 807 | 14.2; 16.6; 13.9 | 14.4; 13.0; 14.3 |
| `delivery` | 7.6; 9.2; 9.5 | 9.8; 9.1; 8.2 | 267; 206; 215 | 225; 195; 215 |

No rate changed beyond the spread. `delivery` used 5% more CPU time until its timeout. The lower ratios of `checkout` come partly from production's higher CPU time in two runs.
