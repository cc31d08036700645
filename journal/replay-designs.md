# Each execution gets a private branch of production's state

The prototypes and their raw output are in [`experiments/replay-designs`](../experiments/replay-designs/README.md). Figures are
measured, in single runs, unless the text says otherwise. They describe the prototypes, not the product.

## The problem

[Two-stage replay](two-stage-replay.md) ran most requests on stale rows, and executed only the suspects on production's state.
We had guessed that suspects would be few. On workloads in which several actors write the same rows, they were 80% to 100%.

| At aca739b5 | Result |
|---|---|
| The example checkout with 10% mismatches, on 32 idle cores | 134, 193 and 187 verdicts/s. 2303358, which executed nothing again, gave 2,341 to 2,617. |
| A Node.js marketplace, live at 110 requests/s on 6 cores | 25% correct, and 75% `budget`. 1932c43 had 74% `budget`, so the cause was the design and not its latest fixes. |
| A Go order service | 25 to 77 times production's CPU |
| Another writer commits just before the request | 5% to 11% of the regressed requests matched |

The target is 20,000 correct verdicts/s at three times production's CPU. So execution on production's state had to become the only path, and a cheap one.

## Options

| Design | How executions are isolated |
|---|---|
| A | Executors with one request in flight share a following database. A proxy wraps each execution in an outer transaction and rolls it back. The applier advances in ticks. |
| B | Requests run concurrently in batches, and a batch in which the sides differ is bisected. |
| C | Each time slice gets a physical copy-on-write branch of a following database, with its own server. |
| D | A's executors share one following database. A table access method gives each execution a past state, and keeps its writes private. |

In D the applier runs ahead, and gives each production transaction a subtransaction ID, so every recent state is an MVCC snapshot. A
new row version is a flagged tuple that only its branch sees, and a deletion is an entry in the branch's list. No shared tuple is
modified or locked, and the service really commits through its own pool. The prototype has 537 lines of C.

## Measurements

The workload was a Rust order service with 40% writes and 2.5 changed rows per request, recorded under concurrent load. Its hottest
restaurant had 10% of the traffic. Four regressions were planted, and every verdict was checked. The history of 10,000 requests/s was
recorded four times slower, with every delay scaled. PostgreSQL 15.20 had its data in memory, on 8 cores of a machine at load averages of 38 to 73.

These are medians of three runs, and A and B have ticks of 10 ms. The ratio is to the CPU time of two directly driven services. C was not built.
**No figure includes sandboxes, idle checks, outbound calls, capture decoding or ID mapping.**

| Design | Minimal service: verdicts/s | CPU, µs | Ratio | 0.9 ms service with rare 30 ms pauses: verdicts/s | CPU, µs | Ratio |
|---|---|---|---|---|---|---|
| Direct, doubled for two sides | 8,780 | 766 | 1 | 2,810 | 2,674 | 1 |
| A | 3,455 | 1,247 | 1.63 | 1,376 | 3,237 | 1.21 |
| B, first pass only | 2,971 | 1,337 | 1.75 | 1,513 | 3,285 | 1.23 |
| **D** | **8,039** | **920** | **1.20** | **2,648** | **2,882** | **1.08** |
| D without the control for matching reads | 9,065 | 804 | 1.05 | 3,103 | 2,458 | 0.92 |

The baseline is noisy: other pairs gave D a ratio of 1.3 to 1.5 on the minimal service. D kept 7.4 to 7.7 cores busy, and A and B only 4 to 5.
With 1, 2, 4 and 8 executors, D gave 1,355, 2,527, 5,922 and 10,960 verdicts/s. Pinning an executor and its backends to one core saved 30% by itself.

| Requests that need another attempt | At 1,000/s | At 10,000/s |
|---|---|---|
| A: the tick's state is stale, with a clock margin of 5 ms | 15% | 23% |
| B: not reproduced, or a spurious difference | 4.0% | 7.5% |
| **D** | **0.17%** | **0.62%** |
| D with commit times that are wrong by 2 ms | 0.78% | 3.7% |
| D, never reproduced | 0 of 30,000 | 5 of 80,000 |

The last row needs split views, which give a request's first statements an earlier state. Without them it is 0.49%.

We emulated several hosts by one that applies every change and executes only its share. The cells are multiples of the recorded pace.

| Share and service | A, 10 ms ticks | A, 100 ms ticks | D |
|---|---|---|---|
| 1/8, 0.9 ms | 0.47 | 0.90 | 1.8 |
| 1/32, 4.3 ms | 0.40 | 0.82 | 1.8 |

## Why A lost

A needs no code inside PostgreSQL, and gave no wrong verdict on this workload. But it fell behind production with 45% to 80% of its
cores idle, although an oracle supplied the stale rows. A short tick waits for its slowest request, and a long tick turns readers
into writers of hot rows. Executors waited for locks 17% of the time at 10 ms, and 37% at 100 ms. At 10 ms there were 2.8 deadlocks in 1,000 requests.

Pinned snapshots in place of ticks serve only reads. An update of a row that the applier has since changed fails with error 40001, and the
request's own commit changes exactly those rows. Reading uncommitted rows cost 9 to 22 µs each as notices, 21 to 50 µs through a temporary table, and 5 ms per
transaction by two-phase decoding. Bloat did not matter: 5 MB per 20,000 requests, against 3 MB directly and 6 MB for D.

An outer transaction also changes what SQL means:

| Case | A | D |
|---|---|---|
| Two connections | A dirty read and a lost commit | Correct |
| Two connections lock one row | Wrong | Detected |
| A deferred constraint | Never checked | Correct |
| Setting the isolation level | An error | Accepted, but `SERIALIZABLE` runs as `REPEATABLE READ` |
| `SET LOCAL`, a transaction's advisory lock | Both outlive the commit | Correct, and the lock is detected |
| `now()` | Constant | Correct |
| `SKIP LOCKED` | Skips other executors' rows | Correct |
| A session's advisory lock | Conflicts between executors | Detected |

## Why B and C lost

B's first pass alone costs more than D, although an oracle attributed its rows. A real pooled connection identifies no request. Races made the
sides differ on 1.3% of the requests, and real differences added 2.1%. We infer that nearly every batch of 100 would be bisected.

C addresses the cost of applying production's changes, which is high only because each lane has its own applier. One applier costs 11 µs per row, so one for each
host takes 1.1 of 32 cores at 100,000 rows/s. Physical redo takes 2.7 µs, which would save an estimated 2% of a host. Against that, freezing a parent takes
2 s, and a session's differing writes cross slices only if it is executed again in order. A candidate with a new column has such writes in every session.

## Variants of D that were rejected

| Variant | Result |
|---|---|
| Skip the control if a read matches production | It saves 13% to 15%. It misses an omitted write on a route that is believed read-only, and nothing validates the state. |
| No patches of a session's differing writes | 195 of 646 regressions matched. |
| No patch after a write that was not reproduced | It is the likely cause of 10 false matches on a recording of an overloaded production, which was not replayed with the fix. There, 4.1% were retried, at 2.2 times the CPU. |
| A resident branch for each session | Readers visit every branch's versions. A row took 61 µs to read, 1.1 ms with 10,000 private versions, and 6.3 ms with 100,000. So patches are stored outside PostgreSQL. |
| A long history of states | Retaining 1 s or 5 s more cost 32% or 43% more CPU. A row with 10,000 versions took 528 µs to read, against 56 µs. |
| Parallel appliers | On evicted pages, one applier fell from 37,900 to 3,800 rows/s. Eight gave 16,000, and one with 16 prefetching connections 13,900. Several appliers break the single order of transaction IDs that defines a state. |

## The attempt to refute D

Three real applications executed each request outside a branch, and then in a branch of the preceding state, with sequences rewound.

| Application | Tables | Requests | Needed a private database | Equal responses and rows |
|---|---|---|---|---|
| Vendure 3.7.2 | 87 | 491 | 0 | 482 |
| Gitea 1.25.5 | 112 | 350 | 0 | 350 |
| pretix 2026.10.2 | 155 | 264 | **12.5%** | 162 |
| pretix with `branch-review.patch` | 155 | 208 | 0 | 208 |

The inspected differences were defects in how the prototype printed changes. The access method held, but four of our guesses did not.

1. **We guessed that a request can be repeated until a state fits.** Executing each request twice changed 46 of Vendure's 228 results. With one execution
   and production's IDs, 317 of 317 were equal. Process memory is state, so the compared pair must execute a request exactly once, and the search needs other processes.
2. **We guessed that mapping generated IDs suffices.** Without rewound sequences, Vendure's reads returned another session's cart. A mapping cannot reach a
   cache, so sequences must return production's values.
3. **We guessed that advisory locks could use the fallback at first.** Every pretix order takes them, which was 32% of its writing requests.
4. **We took a passing fuzzer for correctness.** The prototype equalled the heap on 30,000 random statements, and on 20,000 more with partitions, GIN, GiST, BRIN and `MERGE`.
   Directed cases still found ten silent wrong results: after a later `TRUNCATE`, table rewrite, `CREATE INDEX` or `VACUUM FULL`, on a table left on the heap, with `TABLESAMPLE`,
   index-only scans or parallel plans, in an upsert that affects one row twice, and in a second `WHERE CURRENT OF`. The patch corrects four and detects six,
   and lowered the median of three runs from 4,153 to 3,665 verdicts/s.

Some operations were much slower in a branch:

| Operation, as the median of 5 to 15 | Reference | Branch |
|---|---|---|
| Count 10,000 scattered rows | 0.77 ms, index-only | 22 ms |
| Update a row that keeps a 1 MB value | 0.09 ms | 30 ms |
| Scan 20,000 rows | 2 ms, in an empty branch | 112 ms after 1,000 changes |

With 8 MB of buffers and evicted files, the order service fell from 4,409 to 2,547 verdicts/s. With lock waits inside one branch, seven of eight races
equalled the heap. The eighth, a write skew under `SERIALIZABLE`, committed, which would blame correct code.

## Decision

We chose D. It gave 1.75 to 2.7 times the throughput of A and B, kept the cores busy, and gave no wrong verdict in its last 110,000 requests. Its price is
native code inside PostgreSQL for each major version, and a private database for what a branch cannot do. Its throughput holds only while the written pages fit in memory.
