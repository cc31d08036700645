# Shedding whole sessions

## Problem

Dropping requests at a full ring damages nearly every session. Gateways must shed the same sessions
without talking to each other, and the threshold must hold still, since every session in the band
through which it moves is damaged.

## Options

`cargo bench -p shadowtee-tee --bench shedding`: 3 real rings, a simulated clock, 120 s at 3x
overload, and ten-request sessions that hop between gateways.

| Option | Requests read | Sessions complete |
|---|---|---|
| Drop at a full ring | 34.2% | 0.004% |
| **Keep a share proportional to the room left** | 33.9% | 29.6% |

The ceiling is the share of requests read. Additive increase with multiplicative decrease was not
built, because it oscillates by design. A proportional controller on a queue settles without
undershoot, at the price of a standing backlog, so the backlog's age counts as pressure too.

A plain proportional controller would shed everything after a pause of the agent, when the backlog
is old but draining, and then take 20 s to recover. So the share falls only while the pressure rises
between two updates during which the agent ran.

That missed a restart. The new agent runs while it waits for its settings and clock, so the backlog's age rose, and
after an outage of 11 s at 30 requests/s it shed sessions for 23 s. The age was also capped, so an old backlog that
was draining did not seem to fall. Now only a rise while the agent drains counts.

It also missed the end of an outage. A dead shard's queue is no pressure, so when the shard answered again the pressure
jumped from 0 to 0.8, which looked like a rise. After 90 s without the log at 4,000 requests/s, the agent shed 19,109 and 27,049 copies
over 15.8 and 18.1 s in two runs. Now a shard's return restarts the comparison, and below a pressure of 0.1 the share recovers
ten times as fast. Steady overload holds the pressure above 0.3, so that cannot oscillate. With both changes none was shed, and
that looked finished. Two more runs, at a load average over 100, shed 325 and 32,934 copies, the latter for 5.5 s. The likely cause:
acknowledgements come in batches, so a backlog that drains slowly still rises between some decisions. Now the backlog of an outage is no
pressure until it has grown for two windows of a second. Three runs at a load average of 50 to 80 then shed 0, 1,757 and 0.

## One threshold for each shard

The controller above also took the slowest shard's queueing delay as pressure. On 24 saturated log nodes the
threshold [oscillated](fleet.md#scaling-the-log), and the log saved 63% of linear. A queueing model reproduced that:
24 shards whose capacities differ by 35% either way, vary by 30% from second to second, and stall for 1 to 2 s
about once a minute. These are the shares of the capacity that was used, and in parentheses of the kept requests that were
in complete sessions of 10 s, with one seed:

| Controller | Load 1.05 | Load 1.6 | Load 3 | Late at load 3 |
|---|---|---|---|---|
| One for the slowest shard | 55% (34%) | 59% (27%) | 54% (10%) | 1.5% |
| The same one, for each shard | 92% (80%) | 96% (52%) | 95% (27%) | 1.9% |
| Proportional to the queue over a smoothed rate | 94% (87%) | 100% (71%) | 96% (52%) | 3.6% |
| The same, never below 80% of the sustainable share | 94% (91%) | 100% (79%) | 92% (73%) | 7.9% |
| **The sustainable share, corrected toward a delay of 3 s** | 94% (90%) | 100% (80%) | 100% (79%) | 0.4% |

So there were two causes. Any shard's bad second lowered every shard's threshold, which took up to 20 s to recover
while the queues drained in 5. And the projected delay was a queue over one second's rate, so it doubled whenever that rate halved.
A proportional controller also has its longest queue under the heaviest load, which leaves no room for a stall.

In the chosen one, a limit on the rate of recovery made no difference, so there is none. A longer time constant for
the rate gave more complete sessions (73%, 79% and 84% at 2, 4 and 8 s), and follows a real change more slowly. It is 6 s.
The model was a throwaway script. The unit tests of `agent/src/shedding.rs` have a one-shard version with the real controller.

Not built: a threshold that the shard computes and sends in its replies. It would be equal on all gateways. But one agent with a bad link must not
lower it for everyone, so each agent would need this controller as well. Gateways with unequal loads get equal shares of an
overloaded shard, so the busier ones shed more, and the sessions between the two thresholds are incomplete.

## Latency is no overload

A membership test at 500 requests/s once shed 194 copies on a busy machine. The first guess was a change to a replica's readiness, but that
counts replicated files, and the test has none. 36 runs passed. With a preloaded library that delays each fsync for 12 s, delays of 100, 200, 300 and 900 ms shed
nothing, 450 ms shed 419 copies and 600 ms shed 141. Each append then takes seconds and carries the whole queue, so the queue is one round trip
long, and looks standing and growing whenever the latency rises twice. Fewer sessions do not shorten it. At 900 ms the shard presumably counts as down.

Shedding now starts only if the latest batch left records behind. Six runs with delays from 400 to 700 ms then shed nothing. The cost: a shard that saves less than 1 MiB in 3 s takes a producer's whole
queue too, so its captures become late before any is shed.

## The agent's thresholds

- The tees of a shard together have at most as many bytes in flight as it committed in the last half
  second (1 to 32 MiB), so backlogs cannot saturate the leader's link. After a failure, an empty append finds the leader and the outcome before any record is resent.
- After `teardown`, a running tee continues as a new producer. Its queued records are discarded.
- A second thread masks exchanges of 256 KiB or more (32 KiB if compressed), and smaller ones that expand to 2 MiB or take 0.2 s,
  so small ones never wait for them. When that thread falls behind, only large exchanges are dropped.
- A capture cannot cause a crash loop. One that the second thread had at an exit is not read again. Any other is tried once more,
  since the exit may have had another cause.
- It sheds whole sessions of every shard when a ring or the queues' memory keeps filling past 30%. Once they are
  below 10%, it keeps every session again within 2 s. The backlog of an outage is meant to shed nothing; see the
  [known issues](../docs/known-issues.md#overload-and-availability).
- It sheds whole sessions of one shard when that shard's queue keeps growing past 30% of `closing_lag`,
  and then keeps as many as the shard saves. A shard that is slow or down causes no shedding on the others. Latency alone, as from a slow
  fsync, sheds nothing while each append takes the whole queue.
