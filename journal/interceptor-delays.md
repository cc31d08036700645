# Who is blamed for a call that timed out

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

The test pauses each process until a call with a 100 ms timeout has failed.
