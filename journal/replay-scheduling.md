# Replay order, sessions and failover

## The problem

A session must see its own earlier writes, so its requests run in order on one overlay. Sessions
also share rows (stock, coupons, counters), so the order between sessions matters too. A replay at
full speed destroys that order: a session with 200 queued requests falls minutes of recorded time
behind the sessions that start after it.

## Order between sessions

These options were reasoned through. Only the last was built.

| Option | Why not |
|---|---|
| Sessions fully independent | Reordering is unbounded. |
| Exact happens-before: a request waits for all that had ended when it started in production | The replay has production's concurrency, so any slower candidate falls behind for good. |
| A fixed window behind the oldest unexecuted request | One hung request stops the partition for `request_timeout`. A regression that hangs 1% of requests stops the run. |
| Exempt a request after it has run for some time | A hot session is never exempt, since each of its requests is fast. |
| **A window that slides at the recorded pace while it blocks** | Chosen. |

The chosen rule has one property that the others lack: keeping the order never makes a replay slower
than production was. The default of 100 ms is a guess. The example has no row that sessions contend
for, so its effect on false differences is not measured.

Skipping think time has a second cost. Checkout answers, then sends a text message and stores the
result. The user's next request saw that result in production, and overtakes it in a replay. So the
next request waits for the recorded calls that preceded it, at most as long as production waited.
Background work that makes no call leaves no trace in the log, and is not waited for.

## A session that is too hot

A session was shed first if it trailed the others by 2 s. But one with 20,000 requests/s fills the buffer
in 1.5 s of recorded time, the reader stops, and nothing gets 2 s ahead of it. Every new session of the partition
was then shed in its place. This was found by reading the code, and has unit tests only. A session now also
counts if nothing else can start, the buffer is half full and its queue is longer than the average. It is shed at
three quarters of `max_lag`, so that the lag falls before any other session is affected.

## Calls: push or pull

The first plan gave the interceptor each request's recordings in advance. That costs a round trip
for every request and a barrier at every response, and the interceptor cannot rewrite an answer,
since only the worker has the identifier mappings. Now the interceptor forwards each call and the
worker answers it. A request without calls costs nothing, and the worker has seen every call before
the service gets its answer.

## Memory

One limit on all buffered bytes fails in two ways. Captures that wait for their call window can fill
it, and only reading further releases them: a deadlock. And compressed captures can fill it, then
grow about ten times as they are executed. So the reader stops at an eighth of the limit in waiting
captures, starts stop at three quarters in executed requests, and an empty scheduler always reads.

A request without a session key is a session of its own. Kept for `idle_timeout`, 15,000 of them a
second would be 27 million entries. The worker has the key, so it recognizes them by deriving the
session ID from the capture ID, and never stores them.

## Bodies of 8 MiB

The first run with 8 MiB in the request, the response, the call and its answer gave the right verdicts,
down to a wrong last value. Reading the code for it found two faults:

- Requests in flight were outside the buffer. Such a capture compresses to a few KB if it repeats itself, so
  nothing kept 32 of them from being decoded at once. The zstd frame's header has the decoded size, and a request
  now counts as four times that while it executes. With eight concurrent sessions and a control, the peak fell from
  789 to 519 MiB, and without one from 531 to 386 (one run each). A lower `concurrency` for large bodies would have
  needed a threshold.
- The client wrote the whole request before it read. A service that answers during a large upload would have
  blocked it until `request_timeout`, and been blamed.

## Requests that clock errors reverse

The test needs two hosts whose clocks really disagree. A time namespace is not enough, since the agent measures
that offset to microseconds. A relay that delays only the log's replies by 600 ms makes the agent's estimate
300 ms early, with an honest bound. The first version hung: the early timestamps preceded the start of the run,
so the requests belonged to none. The worker's marking was right as it stood.

## Rebuilding a session

A new owner has new overlays. Replaying the whole partition from `max_age` before the cursor would
take hours. Instead each session is rebuilt when its next request arrives, from a batched lookup in
the log's index. Lookups stop `idle_timeout` after the cursor. The same code starts a run in the
middle of a saved range, and marks sessions that predate the snapshot.

The first version ended a session at `max_age` and began a blank one. A busy customer is always in
the middle of some checkout, which then fails on both sides. The successor now keeps the state, or
on a newer generation repeats the last `idle_timeout` of requests.

## Whose failure it is

A verdict waits at least 100 ms and for a barrier on both databases, so a dead sandbox is noticed
before a verdict that it caused can be committed. A paused worker answers no calls, so a mismatch
whose request overlapped a stall becomes inconclusive.

A request that kills the database would fail every attempt. Dropping everything in flight at a
failure would lose up to `concurrency` innocent requests. Running all of them alone after one
failure makes every random crash slow. So a request runs alone only after two failures, and is
dropped only if it then causes a third.

That assumed that a failure is noticed within 100 ms. On a busy disk a sandbox service's exit took 0.6 s, a
health check had cleared the request by then, and the partition failed for good. Keeping every request
under suspicion for 2 s would make each ordinary case twenty times slower, so that happens only after two
failures that had no request in common.

## A bug that the first run found

5 of the first 1,466 verdicts were inconclusive, all for cart 111 or order 1111. `111` is what a
redacted CVC becomes, and the comparison never learns a mapping for a redacted value. Only the
textual constant counts as redacted now.
