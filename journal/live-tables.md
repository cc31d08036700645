# Other services' changes are applied to running overlays

[Two stages](two-stage-replay.md) replaced this.

Replaced by the [change log of all tables](change-log.md). Commit 2303358 has this design.

## The problem

A generation is up to a day old. Other services change prices and add customers meanwhile, and a
request that reads such a row is `control_differs`.

`make soak ARGUMENTS="--day-seconds 70 --peak-rate 400"`, one run each, with the same seed, release
builds without LTO, and a load average of 50 to 290:

| Other writers | Method | Correct | `control_differs` | Wrong totals found |
|---|---|---|---|---|
| None | Generations alone | 106,517 of 106,517 | 0 | 7,755 of 7,755 |
| 1% a day | Generations alone | 106,051 of 106,734 | 683 (0.64%) | 7,713 of 7,759 |
| 1% a day | Live tables | 106,734 of 106,734 | 0 | 7,759 of 7,759 |

The first row confirms that staleness was the whole loss. Earlier runs lost 0.20%. They changed
prices between two periods of traffic, and drew other restaurants; a few restaurants have most of the
traffic, so the share depends on which ones are drawn. Prices now change during the traffic.

## Which changes are another service's

Production's WAL also has the shadowed service's own writes, and the replay repeats those. Applying
them too would double an insert, or let a candidate that omits a write find the row anyway. The WAL
names no role. These options were weighed by reasoning.

| Option | Why not |
|---|---|
| Every table until a side writes it | A request that finds its own write already there may not write, so nothing reveals the error. Each overlay would also apply the changes of every table that the service never reads |
| Tables that the service's role cannot write | It needs the role, and many services own all their tables. The docs give the query instead |
| Match each transaction with a captured request | Attribution is a heuristic, and here a miss would change the state, not one verdict |
| **A declared list, checked at run time** | Chosen. It cannot be the default, and it needs the follower's slot in any case |

The check: when a side commits a row in a live table, an overlay that has had any change is
discarded before that request's verdict, and recomputed from the generation alone.

## When a change is applied

- **By the request's start, not its end.** A request's own write commits after its start, so a wrongly
  listed table is normally written by the replay first, which the check sees.
- **With no request in flight.** The first plan was to apply at any time, and to mark overlapping
  requests as inconclusive. With frequent changes that would mark most requests, and the two sides'
  sessions would keep different prices. Waiting costs throughput instead, so it has a budget of a
  fifth of the time, and a postponed change only leaves both sides equally stale.
- **Background work is the exception.** A change waits for the late calls that production recorded,
  but nothing says when a task without calls has ended. A test with a delayed candidate showed the
  sides writing different prices. A mismatch whose last effect follows such a change is `stale_state`.
- **To both sides or neither.** Both transactions stay open until both have succeeded.
- **Under a replication origin**, which the change stream's `only-local` option omits. A marker
  message would have worked too, but any role can emit one.

Commit times are production's, plus an offset that is sampled every 10 s. The time of receipt would
need no offset, but it is late by the whole pause whenever the follower is copied or reconnects.

## Storage

One file per generation, served like a snapshot's files, with a last record that names the next
file. The capture log would have replicated it, but every shard would need a copy, and the changes
can be lost without a wrong verdict: a missing tail is only staleness.

## A service that caches a live table

Identical code gave a mismatch in a test: production and the control refreshed a cached total one request before the
candidate did. A candidate that refreshes one request earlier does the same. Both overlays were right, so no rule about
when to apply a change can help. These options were weighed by reasoning.

| Option | Why not |
|---|---|
| Tell users not to list cached tables | That was the documentation, and a library's cache is easy to overlook |
| Excuse every mismatch for a declared time after a change | With a change every minute, no regression is ever reported. A cache without expiry has no such time |
| Detect the cache from scan counters or hint bits | A request that did not read the table may not have needed it, and each process has its own cache |
| Restart both services at each change | It takes seconds, and loses their in-memory sessions |
| Replay every mismatch again | The soak has a regression in over 7% of its requests, and serial replay is far slower |
| **Replay again once for each route, field and kind** | Chosen |

The second replay runs on the generation without any change, where a cache cannot hold two versions. Both sides may then
differ from production, so it asks only whether they differ from each other in that field. A mismatch before the first
change confirms its fields at no cost. A second replay that matches gives `stale_state` and not `match`, since a
regression that needs concurrency would match there too.

The serial replay of ambiguous rows could have produced the same false mismatch, so it now runs without changes as well.

## What remains

- A regression that needs a changed row is `stale_state`. Applying the changes before the second replay's services start
  would confirm it, at the cost of one environment for each request.
- After a failover, a session's earlier requests can be repeated on newer prices. Both sides then
  differ from production in the same way.
- The cost under frequent changes was not measured. The soak has about 10 transactions a day.

## A bug that the process tests found

A partition listed a generation as soon as it began to start it, while its quota status was still the
previous generation's. Any start longer than `min_interval`, such as the fetch of a terabyte, cut
another generation. The unit test of the schedule had assumed the right input.
