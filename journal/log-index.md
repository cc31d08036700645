# The log's index

## Problem

Three queries need more than the Raft log: a slot range in timestamp order, a session's earlier
captures, and the exact number of captures after each partition's cursor. A node has 2 GiB, 5 million
live sessions, and up to 170 million records per shard.

## Options

These were sized on paper. Only the last was built.

| Option | Size |
|---|---|
| Counts per second and slot group, in the replicated state | 8 days × 64 groups × 4 B = 177 MB per shard, in every snapshot. Cursors would have to align with the buckets. |
| A hash table of live sessions | About 250 MB, but a replay of last week needs last week's sessions too. |
| An embedded LSM tree | About 1 to 2 µs per insert on each of three replicas, of a budget of 8 µs. |
| Entry ranges per second, sorted when read | One late batch widens a 1 s read to the 10 s closing lag. |
| **Rows appended in timestamp order as they close** | 32 B per record on disk. Memory is 32 B per record of one closing lag, plus at most 262,144 rows, plus about 12 KB per span. |

A row becomes final when its timestamp closes, so the index is sorted once, in buckets of 34 ms, and
never merged. Counts need no alignment: whole spans have totals per slot, and the two ends are scanned.

The index is local and derived. It is not in snapshots, each replica cuts its spans where it likes,
and a bad checksum means a rebuild. The few records that are on disk but not saved (duplicates, and
races with a tick or an activation) are listed in the replicated state, so any replica derives the same
rows. The leader removes all other refused records before it proposes.

Retention needs counts from the index in a deterministic state machine. The leader puts them in the
purge command with the ranges that it counted, and the state machine refuses the command if a cursor
has moved into those ranges meanwhile.

## What went wrong

- With `retention_bytes = 2 MiB`, a replica stayed at 5.75 MB. A span was charged with every entry since
  the previous one, but the entries of the last closing lag hold open rows and cannot be purged with it.
  A record is now charged to the span that has its row.
- A refused record first kept its 49-byte header. At 150,000 captures/s that would consume a full disk's
  256 MiB reserve in 36 s. It is now 2 bytes.
- A node's heap kept growing after its entry caches (32 MiB per shard) had filled. With 2 shards at about
  16,000 saved captures/s, the largest node went from 106 MiB at 12 s to 179 MiB at 156 s. The index holds
  far less than that, so the suspect was glibc, which raises its mmap threshold after the first large
  `free` and then keeps each span's write buffers in whichever thread's arena ran the write. With the
  thresholds fixed at 2 and 8 MiB, through `GLIBC_TUNABLES`, it went from 109 to 143 MiB (one run each).
  The node now sets them itself. The remaining growth, about 20 MiB in the last 100 s, is explained in [log-memory.md](log-memory.md).
  At 300,000 captures/s the thresholds cost no measurable CPU (12.3 and 12.5 µs against 12.0 and 12.7,
  alternated). Append p99 was 130 and 1,734 ms against 67 and 81 ms, on a machine too noisy to attribute it.
