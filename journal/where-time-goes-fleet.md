# Where the time goes, on a fleet

## Questions

They were written before the machines were started.

| | Question | Why one machine cannot answer it | Smallest fleet |
|---|---|---|---|
| A | How near to 20,000 verdicts/s does the checkout's replay get, and what do its workers spend their time on? | A verdict costs 4 to 6 ms of CPU time. Each worker also applies the whole change log, and each partition reads every other's commits, so those costs appear only with many. | 24 workers of 8 cores: 192 cores are 9.6 ms for each of 20,000 verdicts/s |
| B | At 400,000 requests/s through 300 gateways, how long is the tail of the capture and of the replay? Do [moves off slow workers and longer reads](partition-scaling.md) remove the minutes that [the last run](fleet-runs.md#b-300-gateways) lost? | The tail comes from hosts of unequal speed. | That of the last run, so that the two compare |

## The runs

Each ran once, as a release build without LTO, on virtual machines whose network is a user-space tunnel. Processors can differ by a factor of two between hosts, and workers had up to 51% steal time. Together with a rehearsal and two abandoned attempts at A, they took 414 core-hours.

| | Hosts | Build |
|---|---|---|
| A | 24 workers of 8 cores, 6 log nodes of 4 with 6 shards, 6 gateways, production on 8 cores. 180 s of traffic at 4,000/s. Default partitions. | e310b00f with the changes of 56b20c3e and its parent. In the binary, `has_outcomes` was patched to return true, in place of the fix in 227c890a. So its index also had empty commits. |
| B | 300 gateways of 2 cores, 24 log nodes of 6, 48 workers of 8 with 384 partitions. The checkout ran at 1,000/s on 3 more workers. | a9bc3d48 with the change of bd5e15c7 |

**Both builds precede [changes](partition-scaling.md) that these runs led to.** In A, partitions still moved for speed, which they no longer do with a database. So A does not show what the present build does without those moves.

## The table

Times are seconds from the job's start. The shares are of the cores' time until 90% of the hosts had finished, from `fleet.timing`. *Sending* is all CPU time outside the scenario's programs, mostly the tunnel.

| Job | Took | Limit | 50%, 90% and all hosts | Computing | Sending | Disk | Stolen | Waiting | Verdict delay, p50 and p99 |
|---|---|---|---|---|---|---|---|---|---|
| B: capture of 24.1 million, gateways | 63.8 | 60 | 62.4, 62.4, 63.8 | 57% | 3% | 0% | 10% | 30% | |
| Its log nodes | | | | 12% | 9% | 0.5% | 14% | 65% | |
| B: their live replay, workers | 186 | 78 | 92, 113, 186 | 38% | 2% | 0% | 10% | 50% | 17 s, 50 s |
| B: the checkout, 59,286 live | 76 | 75 | 76, 76, 76 | 26% | 4% | 0% | 12% | 58% | 16 s, 31 s |
| A: the checkout, 721,650 live | 376 | 195 | 304, 368, 376 | 16% | 2% | 0% | 7% | 75% | 44 s, 176 s |
| A: that range at maximum pace | **Cancelled at 180, with 534,800** | 5 | None finished | 28% | 3% | 0% | 5% | 64% | |
| Its log nodes | | | | 21% | 8% | 0.5% | 7% | 65% | |

**The limits.** A capture cannot end before its traffic. A live run ends 15 s later, for `closing_lag` and `call_window`, and the echo's run covers 3 s more. A saved range needs one execution on each side: production's
service and database took 0.68 ms for a request, so 721,650 requests need 5 s of 192 cores.

**The target of 20,000 verdicts/s is missed by far.** The replay reached 2,950/s overall, and 6,700/s between half and 90% of its verdicts. [An earlier build](fleet-runs.md#a-the-checkout-on-1-to-8-workers) had 6,654/s on 8 workers.
Every verdict of A was correct, none was inconclusive, and no copy was dropped. So were those of B's checkout, and every echo verdict of `peak` and `loss` matched.

## What the hosts waited for, and why the last were last

| Job | Measured |
|---|---|
| Capture | The ledger was sampled every 1.4 s, so the tail is one sample. Of the two last gateways, one had 54% steal time, and the other needed about three times the median's CPU time. The load generator, which spins, is 78% of the gateways' computing. |
| Echo replay | A slower machine. 99% of the verdicts existed after 97 s. The three last workers had 48 to 51% steal time, and each had lost all but one of its partitions. That one overlapped the pauses of `burst`, from second 127 on. Otherwise idle cores waited for traffic and the fixed delay. |
| Checkout, live | Waiting for others. The run began with 6 partitions, and had 88 about 25 s after its traffic began. It then held 4,000/s. After the traffic, seven partitions moved, and nothing was committed for over a minute. |
| Checkout, maximum pace | Waiting for others. Verdicts that wait for other partitions' rows have 95% of all requests' waiting time. Only 10% of the verdicts existed after 81 s. There were 52 moves, and 853,778 first executions. |

**What stands in the way of 20,000/s:**

- A verdict that has read a shared table is as late as the slowest of 96 partitions, so any start or move stops all commits.
- A committed verdict cost the workers 16 ms in the live run and 18 ms in the replay, against 5.7 ms on 8 workers with the earlier build. At that cost 192 cores end at 11,000/s. The worker's own process has 44% of it, and PostgreSQL 36%.
- Every partition reads every other's attachments and notices. The log sent 20 KB for each verdict, although it no longer sends the verdicts themselves. With 24 partitions and the earlier engine it sent 6.5 KB.
- Each worker applies the whole change log. Two PostgreSQL processes on each of two sampled workers used 45 to 70% of a core each.

## Failed checks

| Run | Check | Cause |
|---|---|---|
| A, 3 of 17 | `checkout: the run kept up` | It finished 195 s after its traffic. |
| | `checkout_replay: the run finished`, `everything is compared` | It was cancelled after 180 s. |
| B, 7 of 33 | `peak: the run kept up` | It finished over 2 minutes after its traffic. |
| | `peak: everything is compared` | 1,251 copies were `session_shed`. |
| | `hosts: every host ran its whole schedule`, `burst: its results are complete` | An export of the probes' verdicts timed out on a log leader with 42% steal time, so **the checks of `burst` have no result**. The harness now repeats an export. |
| | `ledger: each tee's count equals its generator's` | The probes' counts were lost with that result. The five gateways that the output lists have 30 to 43 more copies than their generators, and each got about 32 probes. |
| | `loss: only the lost gateways' copies are dropped` | 29,995 copies were `session_shed`. |
| | `loss: every shard accepts every gateway's appends again in 2 s` | The election took 1.6 s. Appends resumed after 2.3 s on the median gateway, and 21 s on the slowest. |

From the ledger and the generators, the burst had 60,360,000 requests, of which 60,042,830 were saved and 15% compared. Its run ended after 120 s, against 193 s in the last run, and the log caught up in 23 s.
**One gateway had 5,538 user errors.** Its host had no idle time, and it also had all `ring_full` and `late` drops. The run of `loss` ended after 170 s, with a verdict delay of 54 s and 113 s.

## Two abandoned attempts at A

- **With B's build** and 240 s of traffic, 96% of 958,763 requests had verdicts 107 s after the traffic. Seven partitions were left, which settled about 200 requests/s together. The busiest customer had 18,810 requests, and PostgreSQL was the busiest
  process on the two workers that were sampled. Its verdicts were not scored.
- **A wrong guess: a second frame in a commit changes nothing for its readers.** The index tests the size of the first frame to find a commit that has only attachments. So the partitions lost each other's notices, and the run committed 77 verdicts/s.
  `a_commit_without_verdicts_is_indexed_only_if_it_has_an_attachment` now covers that.
