# Cluster time and closing

## Problem

A session hops between gateways, and each agent batches on its own, so arrival order is not session
order. The log sorts by timestamp. Two consecutive requests can be a few hundred microseconds apart,
which is far less than wall clocks disagree, and a wall clock can step.

## Options

| Option | Why not |
|---|---|
| Wall clocks under NTP | One step reorders sessions, silently. |
| One clock per shard | Sufficient for a session. But a run's range, a snapshot's timestamp and a call that is stored in another shard all compare timestamps across shards. |
| The controller as the reference | It puts the controller on the capture path: its outage would stop saving. |
| **Shard 0's leader as the reference** | Chosen. The price is that a long outage of shard 0 alone stops the others: 50 ms at 200 ppm is 250 s. |

Only the chosen one was built.

Each node keeps an interval that must contain its offset, widens it by the drift allowance, and
intersects it with each sample. So a slow sample on a loaded host never makes the estimate worse. A
seeded test checks the bound with drifts of up to 95 ppm and one-way delays of up to 20 ms.

On one machine the midpoint is needlessly inexact, and a single-machine cluster has the closest
requests. The first idea was to compare boot IDs, but cloned VMs and time namespaces share them. No
identity is needed: if the reference's own offset lies inside the measured interval, use it. On the
same host it is exact, and elsewhere it is as valid as any other point of the interval.

The agent samples on a second thread. On the masking thread, a reply would wait behind up to 256
captures, in one direction only, and so bias the midpoint exactly when the host is busy.

## The bound held, and sessions were still reordered

The fault test gives each host its own monotonic clock. After `kill -9` of the agents on a loaded
machine, it found 7 of 6,700 requests reversed. They were 0.5 to 1.5 ms apart, and two restarted agents
were 1 and 2 ms off. That was within their error bounds, so the bound was right and the point estimate
was poor. The process test had missed it because it spaces a session's requests by twice the bound.
There were four causes, fixed together, so their separate effects are not known:

- A restarted agent began from nothing, and stamped its whole backlog with its first eight samples. It
  now continues from a file that is valid within one boot.
- A round had a fixed size. It now continues until the bound is under 75 µs or near its usual value,
  for at most 24 samples, or 400 in the first round.
- Scheduling delay is one-sided, so the midpoint of a wide interval is biased, and a few seconds of slow
  samples displaced a good estimate. The older offset is now kept while it is likely the more precise
  one and the interval contains it.
- The sampling thread inherited nice 10 and `SCHED_BATCH`, which delay exactly its wake-up. Only the
  masking thread has them now.

## Timelines

When every log host reboots, nobody knows the offset, while agents still stamp with the old one. The
new reference starts a timeline. Shards refuse batches of the old one and anything at or before their
newest saved timestamp, so the order holds even if the new time is behind.

The first version started from the leader's wall clock. A review found that one clock that is a year
ahead would then make retention purge the whole log. It now takes the median of the nodes. The
timeline's number is its start time and not a counter, so that an agent which outlives a `teardown`
sees the new cluster's timeline as newer.

## A simulated overload

The fault test's [255 reversed requests](fault-test.md) could not be repeated at will, so
`tests/clock_overload.rs` simulates that case with the real sampling rounds: every log host reboots, one
direction of each host's round trips takes 1 to 30 ms, the reference fails, and agents drain every 3 s. It
stamps requests that are 0.4 ms apart on three hosts. It confirmed three defects, and fails without each fix.

| Defect | Effect | Fix |
|---|---|---|
| A first round ended after 400 ms | 3,686 reversed pairs in an overload of 2 s, with the first seed | It continues while round trips vary, for as long as captures can wait. None is reversed. |
| A new reference declared its own error to be 0 | Hosts that had measured different references were further apart than their bounds, so a worker would not have seen the reversal | Every bound includes the handover's step |
| A slew began at the measurement, and the backlog before it was stamped with the offset at its start | One host's timestamps stepped back. Workers never suspect a pair from one tee. | Each producer slews from the last time that it stamped, which it commits with its cursor |

The handover's error cannot stay forever, since elections would add up to `max_clock_error`. It cannot be
dropped after a fixed time either: an agent that is cut off from shard 0 keeps its estimate for minutes. So it
decays at 100 ppm, and a stale estimate gains error at the same rate. The price is that an outage of shard 0
stops the other shards after 250 s and not 500 s.

A longer overload still reverses requests between hosts. Each such pair is within its recorded bounds.

## Closing

The plan was that a new leader waits one lag before it closes anything. That misses a leader that is
paused or loses its quorum without being replaced, and frequent elections would stop closing
altogether. Instead each tick credits at most 250 ms of *available time*, and a timestamp closes after
one lag of that. This is one rule for every kind of outage, and it always makes progress. Fencing is
measured against the closed timestamp, so an outage of the log writes off no gateway either.

That rule did not cover one agent's outage. Now a shard closes no further than half a lag before the oldest `complete_through`
of its producers, for at most `max_closing_delay`. Stopping at `complete_through` itself would lose a response whose body was in
transfer, and a whole lag would delay closing without any fault. A longer `closing_lag` would delay every verdict, always.

| About 30,000 requests at 480/s on two hosts, three runs | Dropped before | After |
|---|---|---|
| One host is cut off for 20 s | 2,408, 3,167, 2,778 | 0, 0, 0 |
| One agent is paused for 15 s | 1,252, 1,069, 1,094 | 0, 0, 0 |

## A reboot of every log host

The new timeline refused what the agents had queued: 7,748, 7,764 and 4,500 copies in three runs with 15 s of downtime. Converting queued timestamps
needs the offset between the timelines, which each agent knows only within its own error, and a rewrite of masked records. Accepting
two timelines at once has no order between them. Instead, an agent whose estimate is stale
offers it, in three calls, to each node that has no clock. The timeline continues, as after any handover, and none was dropped.
An offer is refused if it is before the last tick or more than an hour ahead of the wall clocks, since retention follows it.

## Without shard 0

After 250 s without shard 0, every agent's bound passed 50 ms: 23,540 of 165,720 copies were dropped in an outage of 300 s.
A clock for each shard would remove the dependency, since only a session's requests need an order. It was not built, because runs
and snapshots need one time across shards. Now the leader of the lowest shard that has one takes over after about 6 s. None was dropped.

It cannot know that shard 0's leader is dead and not cut off. So agents look for a second reference every fifth measurement, and
widen their bound to cover both. A margin of 3 ms in the handover covers the drift until then. That case has a unit test, and has
not been run on a partitioned network.

The other shards still needed shard 0 to be read, because only it had the compression dictionaries. Each leader now copies them
within a second, and purges its copies with its own records. Pushing a dictionary to every shard before its first use would close that
second, but one shard's outage would then stop the training for all.

## The six faults, measured again

One run each of `experiments/fault-costs/measure.py`, on development builds at a load average of 75 to 200. With each fix removed, its test fails.

| Fault | Release 0.1.0 | Now |
|---|---|---|
| One host is cut off for 20 s | 2,504 of 31,304 dropped | 0 of 31,233 |
| One agent is paused for 15 s | 1,260 of 28,864 | 0 of 28,872 |
| All log nodes reboot | 7,697 of 28,872 | 0 of 28,960 |
| An outage of 90 s at 4,000 requests/s ends | 25,050 shed in 16.8 s | 7,318 shed in 1.3 s |
| A gateway host is destroyed | `gateway_lost` is 16,384 for 32 lost | The estimate is 111 for 40 lost, and the bound 16,255 |
| Shard 0 is down for 300 s | 23,269 of 165,696 dropped | 0 of 165,624 |

## The rules that were chosen

Cluster time is the monotonic clock of a *reference* plus a constant. The reference is shard 0's leader, or after
about 6 s without one, the leader of the lowest shard that has one. Every other node measures
its offset and an error bound each second, and slews to it. An agent that reaches no reference measures against a log node that does. A new reference continues from its own
estimate, and every bound includes that node's error until it has decayed at 0.1 ms per second. If that error is above three quarters of
`max_clock_error`, shard 0's leader starts a new timeline from its estimate instead. If a partition leaves
two references, the bound of an agent that reaches both covers both.

After a reboot of all log hosts, the agents give the log their estimate. No wall clock sets the time, except to start a
*timeline* when no agent has done so within 3 s. A timeline starts at the median of the log nodes' wall clocks and
after every saved capture. Captures that were stamped on the previous timeline are dropped. An agent
adopts a new timeline once its error bound is back near its usual value, or after 10 s of sampling.
Its first estimate takes up to a quarter of `closing_lag` while round trips vary, and captures wait for it.

Each capture stores the bound on its clock error: half the best round trip to the leader, plus 100 ppm
of the time since, and 200 ppm after 2 s. The captures of one tee keep their order whatever the error. A request that follows another in production is stamped later by at least its own
