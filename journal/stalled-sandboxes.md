# Sandboxes that stall while a request is executed alone

## Problem

With `long_sandbox_pauses.json`, the promise check found reads that lacked one earlier write of their session (18 in one
run, 8 in another), and in the first run 11 false mismatches, some with the status `timeout`.

There are two causes. The one in the concurrent replay is [not fixed](#what-remains). The other is that a pass
of a session replay runs two pairs of sandboxes at once,
and two rounds decide a timeout, or a field that has had a regression before. The rounds were independent in their
processes, but not in time: one pause timed out both. The pass then continued without that request's write.

A lane's rounds follow each other, but on the same database. A pause of twice `request_timeout` gave a false mismatch
there too.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Look for stopped processes after a timeout | It misses a stalled disk, and a pause that has just ended. |
| Require two passes for every mismatch | It doubles the cost of all mismatches in a session replay. |
| End the pass at the first request without a response | A session with N requests that hang needs N passes, and N²/2 timeouts. |
| **Count a missing response only if it recurs in new sandboxes** | Chosen. The pass runs to its end without giving rounds, which finds all such requests at once. |

A candidate that does hang or crash costs one more pass, or one more lane.

## What remains

The guess was that every read in a verdict comes from an execution alone, since the concurrent replay can only say `match`.
That was wrong: a suspect that is not executed again (`budget`, `sandbox_failed`) is inconclusive, and shows the concurrent
replay's differences. There a session continues after a request has timed out, or was reset by the restart that follows another's
timeout, so its later reads lack that write. With the fix above, a run on an overloaded machine had no wrong verdict in
10,832, and 7 such reads, all in `budget` verdicts. The 8 reads of the second run were of this kind too.

A service with its own timeout turns a stall into an error response. If that happens in both pairs of one pass, only to
the candidate, and in fields that have had a regression, it is a mismatch.

## The check of P4 with lanes

The check expected a read to show the session's saved writes and nothing else. A lane has production's rows, so it also
shows the writes of dropped copies. In a run with the follower, 37 of 1,616 reads differed from the saved writes, and each
equalled the session's rows in production's database. The check now accepts exactly those rows. Verdicts do not store their
stage, so it bounds the number of such reads by the report's count of the route's lane verdicts.
