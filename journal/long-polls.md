# Long polls in the concurrent replay

## Problem

Every executing request counted toward `replay.concurrency`. 256 long polls of 15 s, followed by 50 fast
requests of other sessions, filled the 32 slots eight times over. After 45 s, 64 polls and none of the fast
requests had a verdict.

## Options

Only the last was built.

| Option | Assessment |
|---|---|
| A higher `concurrency` | It also raises the load of fast requests on one sandbox, and with it timeouts and races. |
| Release a slot once the request has executed for some time | A hung candidate would then get ever more requests. |
| Exempt a request by production's latency | It is known before the request starts, and does not depend on the candidate. |

## Decision

A request that took production 2 s or longer does not count toward `concurrency`, up to 32 times that many.
The buffer still bounds their memory, and a serial replay stays serial. The same input then had all 306
verdicts after 45 s. The threshold and the factor were chosen, not tuned.

## Limits

- Verdicts are committed in order, so a later request's still waits for one poll's duration.
- A poll that is executed again, as a suspect or as one of its route's first matches, occupies a lane for its whole duration.
