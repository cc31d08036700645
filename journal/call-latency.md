# Replaying the latency of calls

## Problem

A candidate whose timeout is below the provider's latency fails in production, and passed here. With real timers every delay cost its whole
length, so only the slowest calls of a route were delayed, by three quarters of their latency, and never one without context or after the response.
A body was spread evenly, which hid a read timeout below its longest pause.

## Options

| Option | Outcome |
|---|---|
| Keep three quarters, for a margin below production's own timeout | Rejected. The margin covered scheduling delays, and virtual time has none. It hid every timeout in the last quarter. |
| **The whole latency, less 2 ms** | Chosen. The interceptor's runtime and the tracer each round a deadline up by at most 1 ms. |
| Delay every call, however fast | Rejected. Each delay costs a step of virtual time, and clients rarely have a timeout below 10 ms. |
| Record the time of each chunk | Rejected. Masking changes offsets, and the record would grow with the stream. |
| **Record the longest pause and the share of the body before it** | Chosen. A read timeout depends only on that pause, and a deadline only on the total. The share keeps a timeout for the first event apart from one between events. |

The options were decided by reasoning. The cost of the added steps was not measured by itself.

The tee writes a pause as a header frame whose name starts with a colon. Earlier agents skip those, so the ring keeps its version.

## What the delays broke

- **Times.** With a standing clock, equal code gave equal timestamps. Now a candidate that moves an insert from before a call to after it has a
  later one, although both sides wait equally long. Freezing only the wall clock would stop deadlines that are computed from it. So the sides'
  times may differ by the sum of the calls' latencies, and no more.
- **Jumps.** A window that jumps over idle timers would end a late call's delay and the client's timeout at once. Every deadline is visited
  while an answer is pending.
- **Jobs.** A call without context after a timer counts as a job's. The end of a delay is no such timer, or every second call of a request would.
  But a poller can fire within the 3 ms that count as that end. Its call was then an extra one of the candidate, which left 1 of 1,770 requests of a short
  accuracy test `not_reproduced`, and made 8 of 10 a mismatch in a script with that phase. Such a call is now a job's if a job has called its endpoint before.
- **Marks.** The mark for a missing timeout arrives after the call has been collected, so it is copied to the collected call.

## The delays as built

| Part of a call | Replayed as |
|---|---|
| The time until the head or the failure | The same delay, less 2 ms. Below 10 ms there is none. |
| A body that took at least 100 ms | Frames at equal intervals over that time. Server-sent events stay whole. The recording has the pseudo-header `:body-interval`, in milliseconds from the request. |
| That body's longest pause, from 100 ms | A pause of the same length, after the same share of the body. The recording has `:body-pause`, as milliseconds `@` thousandths of the body. |
| A call after the response | The same. The call window stays open until its answer or its stall has ended. |
| A context-free call, or a background job's | The same while a response is awaited, and otherwise no delay. |
| A two-way stream, or a stub's answer | No delay. |
