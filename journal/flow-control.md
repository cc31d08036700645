# Flow control of appends

## Problem

On the [fleet](fleet.md#retry-collapse), two shards never recovered from an 8 s pause. Each of 300 agents
could have 1 MiB in flight per shard. After a timeout it sent the same batch to the next node, and so on
through all 24, while the first copy was still queued. A slow start applied only after all those attempts.

## Reproduction

`capture_path recovery` runs real agents against three log nodes, each behind a rate-limited veth in its
own network namespace, and pauses the log for 8 s. The first three attempts did not collapse. One shard
and one run each:

| Agents, captures/s, link, MTU, queue | Before: recovery, bytes sent per saved capture | With a fixed 8 MiB |
|---|---|---|
| 200, 10,000, 120 Mbit/s, 1,500, 100 ms | 28 s, 884 | |
| 300, 10,000, 150 Mbit/s, 60,000, 100 ms | 22 s, 841 | |
| 300, 8,000, 100 Mbit/s, 60,000, 3 s | 23 s, 935 | 18 s, 746 |

A link that can carry the load drains an 8 s backlog before most timeouts. The collapse needs a link that
is slower than the load when the pause ends, as on a host whose tunnel is short of CPU. So the next runs cut
400 Mbit/s to 40 at the pause, which carries about 4,700 of 12,000 captures/s (300 agents, MTU 60,000, 1 s queue).

| Build | Saved, by the last ledger that could be read | Bytes sent per saved capture | Elections |
|---|---|---|---|
| Before | 89,945 in 80 s | 3,865 | 3 |
| No resends, and a fixed 8 MiB per shard | 88,578 in 80 s | 1,723 | 4 |
| No resends, and half a second of the commit rate | 191,782 in 60 s | 953 | 2 |

The first two ran at the same time on a machine with a load average of 250, and the third on reserved
CPUs, so the comparison favors the third. It saved at the link's capacity from the first seconds and
answered every status request. From 14 to 30 s it saved almost nothing: the backlog had become `late`
(91,114 captures), and the agents were shedding every session until it drained. The next section has the cause.

## Overload made the backlog late

Plain overload did the same on the fleet: six nodes saved 230,000/s for 12 s and then nothing for 12 s. Shedding
followed the delay of the queue's oldest record, but at twice the capacity the newest will wait twice as long.
While a standing queue grows, the agent now uses the queue's size over the rate of acknowledgements. In a model of
one queue with a closing lag of 10 s, the longest delay was:

| Load over capacity | 1.6 | 2 | 2.5 | 3 | 4 |
|---|---|---|---|---|---|
| By the oldest record | 7.5 s | 10.5 s | 14.2 s | 17.9 s | 25.4 s |
| By the newest | 5.4 s | 6.5 s | 8.3 s | 9.5 s | 12.4 s |

A step to more than three times the capacity still makes some captures late. On the fleet, no capture was late at 1.6 times the
capacity after this change, but the shed threshold oscillated: 890,000 saved per second, and 130,000 six seconds later.
[A controller for each shard](shedding.md#one-threshold-for-each-shard) replaced this one.

The commit rate also counted a late record as its 27-byte replacement, which shrank the batches of a late backlog to
the minimum. It now counts the bytes received. That has only a unit test.

## Design

- **Records are sent once.** After any failure an empty append finds the leader. On the same connection it
  queues behind the earlier batch, and its reply says whether that batch was saved.
- **The shard grants the batch size.** Each reply has the producer's share of what the shard committed in
  the last half second. After a pause that is the minimum, and it grows as commits succeed. 8 MiB was the
  first version, and is 3 s of queue on this link, which is more than an election timeout.
- **The search for a leader** starts at the shard's own members, and pauses after every three attempts. It
  used to pause after trying all nodes, so its rate grew with the cluster.

A window that each agent adapts to its own latency was not built. It cannot tell a queue from a slow disk,
and its first round after a pause is still the sum of 300 windows. Raft already has separate connections
and a separate memory budget, which do not help when the queue is in the link.

The cost: if every commit takes more than half a second, a shard falls to 1 MiB per commit.
