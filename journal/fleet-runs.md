# Fleet runs with the branch engine

[The earlier runs](fleet.md) used a build that executed no request again, and its checkout had no change log.

## Questions that one machine cannot answer

| | Question | Why one machine cannot |
|---|---|---|
| A | Does stateful replay scale with the workers toward 20,000 verdicts/s, what is its verdict delay, and what limits it? | A verdict costs 4 to 8 ms of CPU time, so 32 cores end far below that. Each worker applies the whole change log to its own state servers, and that cost appears only with many workers. |
| B | Do 300 gateways at 400,000/s, with the burst of 1.2M/s and the losses, pass every check? | The four failed checks of the last run all needed 300 agents on one log. |
| C | Is anything confirmed lost, or any verdict wrong, after power cuts of the log nodes and the snapshot node? | A killed process keeps its unsynced writes. The replicated change log has never met a real cut. |

## Changes to the harness

| Question | Chosen | Rejected |
|---|---|---|
| How A varies the workers | One `checkout` phase with a live run. Its range is then replayed on 8, 4, 2 and 1 workers, each with the same number of partitions, and the others are stopped. | New traffic for each size: a live run shows only whether it keeps up with the offered rate. |
| How a cancelled replay is checked | Every verdict that it has is scored, and their number must equal the ledger's. | Replaying to the end, which takes one worker over ten minutes |
| Four databases | Not built. The example joins all its tables, so it needs a new data model. | Three more followed databases that the service does not use. That would not test a request that reads several. |
| The snapshot node of C | It follows production from a host of its own, and the checker has the rules for a change log. | On production's host, where its power cannot be cut |

The checkout's checks are stricter than before: no wrong verdict instead of 0.01%, a verdict for every request of the live run, and every request on production's state.

## Rehearsals

Release build of 6882c79c. Each host was a network namespace, on six shared cores at a load average of 40 to 135, so the speeds are lower bounds.

| | Size | Result |
|---|---|---|
| A | 250 requests/s for 90 s, and 2 and 1 workers with four partitions each | All 22,119 verdicts were correct in each of three runs. The live run's verdict delay was 16 s at p50 and 44 s at p99. A verdict cost 6.9 ms: 2.2 in the worker, 2.0 in PostgreSQL, 1.3 in the services and 1.4 in the sandboxes' helpers. |
| A | 500 requests/s for 150 s, with two partitions on each worker | All 74,318 live verdicts and 44,048 replayed ones were correct, with a delay of 16 s and 27 s. A verdict cost 4.2 to 4.6 ms. |
| B | Every phase, with 4 gateways at 150/s and 1,200/s, 3 log nodes and 2 workers | 39 of 40 checks passed. The other is added p99 in the burst, which shared cores cannot show. Appends resumed within 1.35 s, and partitions in 7.3 s. |
| B | The same at 400/s and 1,800/s | Two more failed in `peak`: added p99, and 1,112 of 96,480 copies were shed. The agents have idle priority, and the cores were saturated, which is the likely cause. |
| B | One worker with four partitions, on a backlog of echo requests | 4,690 verdicts/s at 0.50 ms each, of which the worker has 0.39. That is 2,600 per core-second of the worker. aca739b5 had 5,393 in another benchmark. So 400,000/s needs 200 busy cores, where the last run needed 30. The profile is flat: half is the worker's own code, with no function above 2%, 30% the kernel, and 20% `malloc` and `memmove`. |
| C | 300 requests/s for 170 s. `SIGKILL` for one, two and all log nodes, the snapshot node twice, all four at once, all controllers and a worker. | All 50,839 requests were saved and got a correct verdict on production's state. No violation. |

**A wrong guess: 45 s is enough for each size.** A run committed 684 of 10,798 requests in its first 25 s, and 8,860 in the next 13. Each worker first confirms each new difference
in new processes, and a partition commits in order. That start is also the live run's p99. A slope across it is meaningless. With 75 s, measured from the
30th, two workers still seemed to reach 215% of linear: one start had taken 38 s, and the other 62, with a migration of 13 s instead of 1. So the rate is now
that from the 45th second, and a check fails unless the last 15 s are within 15% of it. That check fails for the second of those runs.

## The runs

Each ran once, with the release build of 6882c79c, on virtual machines whose network is a user-space tunnel. Their steal time varied from none to 65% by host, and limits every speed below.
A and C shared 15 hosts with 86 cores (30 core-hours). B had 380 hosts with 1,176 cores (274 core-hours).

### A: the checkout on 1 to 8 workers

A worker had 8 cores and 12 partitions. The traffic was 452,308 requests at 3,000/s, with no user error. **16 of 45 checks failed.**

| Run | Verdicts | Scored as missed | Verdicts/s | CPU ms per verdict, without steal time | Cores stolen, of each worker's 8 |
|---|---|---|---|---|---|
| Live, 8 workers | 347,412 | 824 | 3,004 | 8.8 | |
| Replay, 8 | 227,228 | 689 | 6,654 | 5.7 | 0.2 to 2.6 |
| Replay, 4 | 236,087 | 792 | 4,412 | 5.5 | 0 to 2.4 |
| Replay, 2 | 122,909 | 462 | 2,348, not steady | 4.7 | 0.1 and 2.5 |
| Replay, 1 | 43,572 | 0 | 764, not steady | 7.0 | 1.9 |

No verdict was inconclusive or a false mismatch. The live run's verdict delay was 15.6 s at p50 and 44 s at p99.

| Failed checks | Cause |
|---|---|
| `everything is compared`, and `nothing is dropped` in all four replays | Within 40 s, 103,449 copies were dropped as `ring_full`. Measured: production's host had 37 to 59% steal time, and the clients' p99 was 2.6 s. Inferred: the unfinished copies filled the two rings, which the harness sets to 4 MiB (the default is 64). |
| `the verdicts are correct` and `no verdict is wrong`, in four runs | Every miss is a `match` of `get_order`, where the scorer expects the wrong total. See below. |
| `the run kept up` | Two of 96 partitions had not finished when the run was cancelled, with 1,447 requests pending. One was on the worker with the most steal time. Whether they had the busiest customers is unknown. |
| `the rate was steady`, with 2 and 1 workers | The last 15 s differed by -17% and 23%. Likely cause: the steal time of their common worker moved between 5 and 38%. |

**The missed regressions are reads whose write was dropped.** The candidate never executed that checkout, so it read production's correct total, as P4 states. The scorer does not
consider drops. For the fleet that is inferred, since the harness deletes the verdicts: the replay that ended before the first drop had no miss. It was then measured on one machine, with rings of 64 KiB
and one agent paused repeatedly. 3,309 of 12,410 copies were `ring_full`. Of the reads with an expected wrong total, all 58 whose checkout was dropped matched, and all 343 whose checkout was saved mismatched.

**The run does not give a scaling curve.** The harness printed 154%, 144% and 109% of linear, but its baseline is the worker with the most steal time. From 4 to 8 workers the rate grew by 1.5,
which is 75% of linear. Even that may be too high: with 8 workers, commits were held back for the first 42 s, so part of that work can fall into the measured interval, and they had fewer verdicts after 75 s than 4 had.
PostgreSQL's share of a verdict was 1.7, 2.1 and 2.3 ms on 2, 4 and 8 workers, but 2.1 on one, so the cost of each worker applying the whole change log is not resolved. The target of 20,000 verdicts/s was not reached. At 5.7 ms it needs at least 114 busy cores.

### B: 300 gateways

48 workers had 384 partitions, and the checkout ran at 1,000/s on three more. Each host sent its peers an empty UDP datagram every 15 s, since an idle tunnel delays its next packet.
**Of the 40 checks, 14 passed, 2 failed and 24 could not be evaluated.** The failed ones are `the run kept up` in `peak`, and `every host ran its whole schedule`.

The runs of `burst` and `loss` finished too late. The nodes stop 15 s after the schedule, so their reports and the final ledger could not be read, which `tokens` needs too.
The figures for these phases are from the ledger's samples, the generators and the logs. Their verdicts' kinds, the probe sessions and each tee's count are unknown.

| Phase | This run | f76a3af, with the earlier engine |
|---|---|---|
| User errors | 0 | 0 |
| `tokens` | 300 captures with one set of tokens, and the other key refused and named | The same |
| `peak` | All 24,132,300 saved and matched. 348,000/s compared, and **finished 135 s after its end** (limit: 22). Verdict delay 16 s at p50, 135 s at p99. | Kept up, but for 27 requests |
| Its checkout | All 59,286 verdicts correct, with a delay of 15.6 s and 21 s. It kept up. | All correct, at 4,000/s |
| `burst`, saved | 98.5% of 60,369,600. The other 910,148 were `session_shed`, and none was `late`. The log caught up in 16 s. | 98.3%, with 321,230 `late`, and 18 s |
| `burst`, compared | 16%, and 82% were `shadow_lag` | 54% and 45% |
| `loss`, saved | All but 1,197 of 16,008,240, with 196,239 written off as `gateway_lost` | All but 1,170, and 192,058 |
| `loss`, recovery | Election in 1.14 s. Appends after 1.52 s on the median gateway, and **over 2 s on three, at most 2.07**. Partitions replaying after 6.6 s. | 1.04 s, 1.42 s, 2.04 s and 7.6 s |
| `loss`, compared | 13.6 million at the last sample, with 2.4 million pending | All |
| The last sample of the ledger | Its totals reconcile | The same |

- **A wrong guess: 48 workers are enough, because they are half idle.** A verdict cost 0.51 ms, as rehearsed, and 268 of the 384 partitions finished on time. But partitions are not moved off a slow
  worker. The six workers that finished last had 2.9 to 5.2 of their 8 cores stolen, against a median of 1.2. More workers would have helped only by giving each less to do.
- **The burst's run ended 143 s after its traffic.** All partitions that were unfinished after 55 s belonged to shard 0. Its leader had 48 to 60% steal time, and their reads timed out after 5 s and were repeated.
  The backlog fell by only 7% in 27 s, and drained within 70 s after `loss` had frozen that leader. Inferred: as with the [retry collapse](fleet.md#retry-collapse) of appends, reads that time out keep a slow leader overloaded. That is open.
- **The lost gateways stopped every verdict for about 30 s.** No shard's closed timestamp advanced meanwhile. That is the documented `max_closing_delay`, for which the schedule leaves too little time.
- **Added latency cannot be resolved for single gateways.** The median gateway added 0.2 to 0.7 ms to its p99 at the peak, and at most 0.5 ms in the other phases. The 95th percentile of gateways
  added 14 to 32 ms, and two periods without copying differed by 9 to 28 ms there. The earlier run's machines had 1.6 to 2.5 ms.

### C: power cuts

It passed. With 14 hosts, a followed database and 1,000 requests/s for 300 s, unsynced writes were discarded on one log node, on two, and four times on all three. The snapshot node was cut three times, once together with the
whole log, and all controllers and a worker once each. All 299,438 requests were saved and got a correct verdict on production's state, with no violation and no drop.
The snapshot node continued the same change log after each cut. The verdict delay was 22 s at p50 and 100 s at p99. Unlike the earlier run, this one had no packet loss and no clock steps.

## Open

- The reads that time out on a slow leader, and partitions that stay on a slow worker.
- A scaling curve for the checkout, which needs hosts of equal speed and a longer replay than 75 s.
- The harness should keep the nodes until the observer has its reports, and should expect no regression in a read whose write was dropped.
