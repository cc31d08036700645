# The replicated log

## Problem

A capture counts as saved after fsync on two of three replicas. The target is 300,000 captures/s on three 2-core
nodes. Something must also decide, once, whether each capture was saved or dropped.

## Options

The figures in this table come from short design experiments on loopback, with one disk shared by all replicas.

| Option | Captures/s, 8 per 4.4 KB message | Notes |
|---|---|---|
| NATS JetStream 2.10.27, three replicas, `sync: always` | 26,000 to 31,000 (82,000 with 64 KB messages) | Its default acknowledges before fsync. It cannot run our ledger at commit time. |
| Agents write to a quorum themselves, with sealed epochs | not built | No election pause, but three times the gateway's egress, and 2,400 ledgers to seal, repair and merge. It still needs Raft for the controller. |
| raft-rs 0.7 with raft-engine | not timed | Last released in 2023. Its engine expects logs that are truncated soon after they are applied. |
| openraft 0.10.2 with our own store and transport | 360,000 to 453,000 | Chosen. The prototype had in-process writers, no TLS and no readers; `log-throughput.md` has the real figures. |

## Decisions inside the choice

**The Raft log is the capture store.** A separate store would write every byte twice. But Raft libraries delete what a
snapshot covers, and a snapshot of 100 GiB is useless. So there are two views of one set of segments. openraft's
"purge" only releases entries, and only retention deletes files. A replica that is far behind gets the small checkpoint
and the newest entries, takes part at once, and copies the gap in the background. The same copying repairs a corrupt
segment.

That broke one of openraft's assumptions. It leaves stale, uncommitted entries under an installed snapshot, because it
expects them to be deleted; here they would be served as committed. Dropping everything uncommitted is wrong too,
since some of it may be the second copy of a committed entry. So a checkpoint carries the first index of every term,
and the follower truncates exactly at the first difference.

**No index in memory.** 100 GiB is 23M entries per shard. A sealed segment ends with its offsets, and a record states
its own index under its checksum, so a read needs no cache and the offsets need no checksum.

**One torn-write rule.** Recovery keeps the intact prefix and never asks whether the rest was torn or corrupted. The
rejoin protocol (`rejoin.md`) has to handle a silently shortened log anyway. For the same reason the vote is
overwritten in place, with one fsync instead of two.

**Our own wire and disk types.** openraft's serde formats are not stable across versions, so its `serde` feature is off.

**Our own simulator.** turmoil has no process pause and no per-host clock rate, and its one-way partition drops TCP
segments instead of delaying them. Stepping one paused Tokio runtime per host, with in-memory pipes, was little more
code than adapters would have been. Seeding `getrandom` and running each seed in a new process made runs repeat exactly
without patching Tokio or openraft.
