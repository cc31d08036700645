# Who is blamed for a call that timed out

[Two stages](two-stage-replay.md) replaced this.

## The problem

A heartbeat failed the sandbox after 10 s, and the worker excused its own stalls above 1 s. A client's
timeout is often shorter. A pause of the interceptor or the worker in between made the candidate's
call fail, which was a mismatch, and so was every later request that depended on it.

## Options

| Option | Why not |
|---|---|
| Lower both thresholds to 20 ms | Every mismatch in flight is excused, whether or not it made a call. A busy host stalls that long all the time. |
| Fail the sandbox on a short stall | Rebuilding the overlays costs seconds, and adds load when there is too much. |
| **Time each call in the interceptor** | Chosen. Only a request whose call waited is excused. |

The first two were rejected by reasoning, and not built.

A wait counts from 20 ms if the client left before the answer, and from 250 ms if it stayed, because a
client can give up on a future without closing its connection. A stopped process cannot see when a
request arrived, so a 20 ms tick supplies the earliest possible time. hyper drops a handler unpolled if
the request and the end of the stream arrive together, so the timer starts outside the future.

Two things were missing from the first design. A verdict could become final while the interceptor was
still paused, so it now reports its progress and verdicts wait for that. And the request after the
timeout differs too, so the session stays excused. That costs the session's later regressions, which
are inconclusive, and only after a delayed request was a mismatch.

The first rule excused too much. At a load average of 220, `pantry` without context (seed 7) had no
wrong verdict, but 250 of 11,586 requests were regressions reported as `sandbox_failed`. Any slow answer
without context excused every request in flight, and 5 s of requests with late calls. A client that
stays connected now counts only if it responds before its answer or waits 1 s, and a late call only
until 100 ms after its recorded time.

The same load showed a false mismatch of another kind: a request overtook its session's slow
background task, because the wait ended with production's interval. It now lasts 100 ms longer, and a
call that still comes later excuses the requests that overtook it. Excusing the whole session instead
left 57 of 7,857 requests as `sandbox_failed` on seed 11, and most of those that we read were one session's.

A fixed 10 ms for the task to finish after its call then failed a test once, at a load average of 94.
The task now gets as long as the replay waited for the call, up to 100 ms. That narrows the race and
does not remove it. Its cost in throughput is not measured.

The test pauses each process until a call with a 100 ms timeout has failed.
