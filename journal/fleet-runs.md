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

## What the rehearsals left open

- A: all of it. Two workers on the same six cores say nothing about scaling.
- B: added latency, and everything that needs 300 agents: the `late` captures after the log's pause, the drops missing from a run's ledger, and the slowest gateway's recovery.
  Also whether 384 partitions keep up, where the last run had 96.
- C: only unsynced writes, which is the question.
