# Fleet runs with the branch engine

[The earlier runs](fleet.md) used a build that executed no request again, and its checkout had no change log.

## Questions that one machine cannot answer

| | Question | Why one machine cannot |
|---|---|---|
| A | Does stateful replay scale with the workers toward 20,000 verdicts/s, what is its verdict delay, and what limits it? | A verdict costs about 7 ms of CPU time, so 32 cores end at a quarter of that. Each worker applies the whole change log to its own state servers, and that cost appears only with many workers. |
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
| B | One worker with four partitions, on a backlog of echo requests | 4,690 verdicts/s at 0.50 ms each, of which the worker has 0.39. That is 2,000 per core-second, against 5,393 for aca739b5. So 400,000/s needs 200 busy cores, where the last run needed 30. |
| C | 300 requests/s for 170 s. `SIGKILL` for one, two and all log nodes, the snapshot node twice, all four at once, all controllers and a worker. | All 50,839 requests were saved and got a correct verdict on production's state. No violation. |

**A wrong guess: 45 s is enough for each size.** A run committed 684 of 10,798 requests in its first 25 s, and 8,860 in the next 13. Each worker first confirms each new difference
in new processes, and a partition commits in order. That start is also the live run's p99. A slope across it is meaningless, so each replay now lasts 75 s, and
is measured from its 30th second.

## What the rehearsals left open

- A: all of it. Two workers on the same six cores say nothing about scaling.
- C: only unsynced writes, which is the question.
