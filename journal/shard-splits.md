# Adding shards to a running log

## Problem

The shard of a slot was arithmetic on `cluster.shard_count`, so a cluster could grow only through `teardown`. Four things
depended on that: an agent's queues and sequence numbers, a shard's closed timestamp, a run's partitions, and the ledger,
which counts a partition's pending captures in the index of the shard that has its cursor.

## Options

Only the chosen one was built. The others were rejected on paper.

| Option | Why not |
|---|---|
| Copy half of a shard's records to the new one | Up to 100 GiB for each split, when the shard is already overloaded. |
| Both shards accept the slot, and readers merge them | Agents need no change. But a partition's records are then in two shards, so a purge and a commit are no longer atomic with its counts, and the child depends on its parent forever. |
| The controller announces a table for a future time | An agent that is cut off misses it, so its queue must be rerouted anyway. And the controller is on no capture path. |
| Close the parent, and start two children | Shard 0 has further jobs, and each doubling would leave idle groups. |
| **The parent's state machine picks a timestamp, and forks the child** | Chosen. One Raft entry decides it, after every record that the parent has accepted. |

The next split is a function of the table, so only one shard can make each version, and no further agreement is needed.
Copies of the table only grow. They spread through replies and through polls between the log nodes.

## The agent's queues

Every append names the last split that its sender knows. The parent ignores an older one, and answers with its next sequence
number, so the agent knows exactly which records were settled under the old table. Without that fence, a record that the leader had
refused before the split could be counted by the parent and then sent to the child too.

The first plan was to rewrite the queue in one commit. That needs as much free memory as the queue has, and a stalled queue may have
four fifths of all. Instead the moved records are left out of the parent's batches, and go to the child's queue in the commit
that removes their segment. Two things follow, and both are easy to miss:

- Until then, the child's `complete_through` must stay behind, or the child closes over records that are still in the parent's queue.
- A report must follow each such commit. Otherwise the child has a request that the newest report has in the parent's queue, and
  `copied` is too high until the next one.

The child starts with the parent's producers and closing window, so it waits for a paused agent as the parent would. Its closed timestamp
starts at the parent's and not at the split: a shard does not wait for a producer that is already behind it.

A request from before the split can still be dropped as `late` after it. Its gap is then in the parent, where the session's new partition
does not read. The parent counts such appends for each producer, and the agent adds that count to the child's untraced drops.

## Runs

A partition could have kept its slots and moved its cursor to the child. But a commit's summary cannot be divided at a timestamp, and a run
would gain no parallelism. So a split ends the parent's partitions and begins twice as many, which rebuild their sessions with the code for a
worker's loss. They wait for their predecessors, which keeps a later replay of the range to one set of sandboxes, and a slot's commits in
order for the binary search over verdicts. The price is one start of the sandboxes without verdicts.

A partition is identified by its slots, because that is in stored commits. So the slots of successive partitions must differ, which limits
`sandboxes_per_shard` to half of a split shard's slots.

## Results

Development build, 32 shared cores at a load average of 60 to 200.

| Check | Result |
|---|---|
| From 2 to 4 shards at 4,000 requests/s, three runs of `experiments/fault-costs/measure.py PROGRAM split PORT` | 1.3, 1.6 and 1.1 s. None of about 185,000 copies was dropped in any. |
| A roll from 0.1.0 at 480 requests/s, with a split requested before the last agent | The split waited for that agent, and then finished by itself. None of 63,680 was dropped. |
| The short fault test, which doubles the shards under a partition and the loss of a majority | No violation and no wrong verdict in 7,171 requests and 18 faults |
| The same at 30 requests/s with seeds 2 and 3, and with a log node and a worker added and removed first | None in 3,001 requests and 65 faults |
| The same with seed 4 for four minutes, the usual schedules, and `tier_after = "3s"` | None in 7,205 requests and 188 faults |
| The short fault test with and without its doubling, side by side | 211 and 208 s |
| The short fault test with `--snapshot-method follow` at 40 requests/s | No wrong verdict in 2,330 requests and 61 faults, but one violation of P4 |

In that violation, a session's differing write got its verdict without a lane, and its next request ran in a lane that lacked the write. Both were
after the split, in one attempt of one partition. It is not fixed.

Each of these was removed in turn, and a test failed: the fence, the redirection, the limit on `complete_through`, the inherited
producers, the refusal of a read past a split, and the controller's new partitions.

Not measured: the throughput that a split gains, and separate machines.

## What is left

- Shards cannot be merged.
- A split whose planned node never starts waits forever, and the parent keeps its slots meanwhile. Starting an empty node under
  that name completes it.
- If an agent and its gateway both die while moved records are in the parent's queue, and the tee copied nothing after its last
  report, only the parent marks the loss as untraced. The ledger is exact.
