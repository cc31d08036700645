# A wall-clock step restarts the partition

[Two stages](two-stage-replay.md) replaced this.

## Problem

Rows are attributed by commit time. PostgreSQL reports it on the wall clock, and the worker times
requests on the monotonic clock. The first conversion sampled both clocks around each read and used the
sample that put the commit nearest to that interval. The fault test counted 0 to 919 wrong verdicts a run,
and did not assert them.

## Two causes

| Experiment, before the fix | Wrong verdicts |
|---|---|
| Fault test, seed 3, 252,121 requests. libfaketime steps the worker and not its sandboxes. | 366, all about rows. None before the step, and then in every 10 s to the end, across restarts of the worker. |
| Separate VMs, 118,956 requests, eight real steps on each of two workers: 10, 30 and 50 ms and an hour, each way | 12. The three that were printed were replayed at about the step of -30 ms. |

The first is the test's: the two clocks stay apart, so every commit lands at the wrong time. The wrong guess
was that this explained everything. The second is the product's. After a step shorter than the interval
between reads, both samples give a plausible time, and nothing says which is right. A row then goes to
the session's neighbouring request on one side only.

The earlier runs with 1 and 3 wrong verdicts kept no records, so their cause is not known.

## Options

| Option | Verdict |
|---|---|
| Attribute by WAL position | Needs the position at each request's start and end, which is two queries a request. Not built. |
| Convert with the server's clock alone, measured by round trips | Immune to the worker's clock, but only as precise as a round trip, and a step within one is invisible. Used only if the two clocks disagree. |
| Make the requests near a step inconclusive | Misattributed rows also teach attribution wrong shapes and keys, which outlast the step. And it leaves the other users of the wall clock: a re-signed token's expiry, `now()` in a row, the service's own timers. Not built. |
| **Detect the step, and restart the partition** | Chosen. The path exists for a failed sandbox, and the affected requests get right verdicts instead of none. |

The kernel slews both clocks together, so their difference is constant until a step. Each reading is an
interval, so preemption cannot look like a step and the tolerance is 2 µs. The check follows every read of
the rows, and so precedes every verdict.

## Result

The same eight real steps: 118,964 of 118,964 verdicts right, none inconclusive. Each step restarted all four
partitions. The fault test now fails on a wrong verdict, and its short size includes a worker's step.

The cost is one rebuild of the live sessions for each step. A host that steps more often than a partition
can start makes no progress, and `status` says why. Two steps that cancel to within microseconds between two
reads are not seen.
