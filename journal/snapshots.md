# Snapshots: decoding without a publication, and a follower that reloads

## Reading changes

Both the comparison and the follower need logical decoding. These options were weighed by reasoning.

1. **`pgoutput`** needs a publication. Publishing a table without a replica identity makes its
   updates fail. In the shadow that would be blamed on the candidate, and in production it would be
   an outage.
2. **`test_decoding`** needs only a slot, so it cannot change what a statement does. Its text format
   takes a 200-line parser and a catalog query for keys. Chosen.

To know that a stream has caught up, waiting for the flush position is unreliable: that position can
be inside a record of an open transaction. A transactional logical message is decoded in commit
order, so shadow databases use one as the barrier. Production is read-only, so there the follower
waits for the position, or for two seconds without progress.

## Locks in production

Locking every table for the whole copy, as `pg_dump` does, would queue a production `ALTER TABLE` for
hours, and every query behind it. Each 128 MiB part takes its own lock instead. `TRUNCATE` and
rewrites ignore snapshots, so each part checks that the table's file node is unchanged.

## The follower does not repair itself

Applying DDL, or resuming after a crash with `fsync=off`, would each need a proof that the result
equals a fresh copy. The follower instead checks what it can (row counts of statements, column names,
a digest of the schema dump, file nodes) and is loaded again on any doubt. The tests compare its
generations with fresh copies. Rereading the code found one hole: a shutdown during `COMMIT` saved
the old position beside the new rows. That state now counts as diverged.

## The rate of a stream

Rows of 390 bytes with `jsonb`, one stream, alternating, at a load average of 70 to 170:

| Version | MB/s |
|---|---|
| Masking inline | 25; 33; 30 |
| Masking up to 6 batches at once, in order | 24; 43; 42 |
| Roofline: `COPY TO` a file | 109; 87; 100 |
| Roofline: `COPY FROM` a file | 50; 49; 46 |

- Wrong guess: that 100 MB/s was within reach, since a prototype moved 121 MB/s of plain text rows.
  Masking takes a core for each 50 MB/s, and parsing these rows holds PostgreSQL to the same rate.
- With everything tokenized, parallel masking raised 16 MB/s (one run) to 39 and 23.
- Several loading connections for one stream reorder rows, which changes unordered results. A table above
  128 MiB is already loaded in parts, so only such a table gets four.

One run each of 600,000 rows, on 8 CPUs at a load average of about 100, without link-time optimization:

| MB/s | One loader | Four loaders, and the masker of `masking-speed.md` without its JSON reader |
|---|---|---|
| 1 stream, 3 columns tokenized | 36 | 68 |
| 1 stream, everything tokenized | 36 | 69 |
| 4 streams, of which this table can use 2 | 63 | 78 |
| MB per second of own CPU, 3 columns tokenized | 24 | 40 |

The rate does not depend on the policy in either column, so the masker is not the limit, and the gain is the
loaders'. What limits the second column was not found: production's `COPY TO` reached 87 to 109 MB/s alone, and the
CPUs were shared. A repeat at a load average of 190 gave 16 MB/s for the first column and was stopped.

On an idle 32-vCPU VM, one stream reached 93 to 109 MB/s, and 80 to 84 with everything tokenized. That is the rate of
production's `COPY TO` above. An earlier attempt there had failed, and its output was not kept. The benchmark is unchanged
and ran once `scripts/install-dependencies runtime` preceded it, so a missing PostgreSQL is the likely cause.

Rejected by reasoning: binary `COPY`, because `jsonb` is sent as text in it too; and `FREEZE`, which needs the
transaction that created the table, and so one loader.

The parallel parts and the four loaders were later removed (B10). An index returns equal keys in the order of the stored rows, so even
`WHERE order_id = 1` could return another order than production's. One table now loads at the rate of the first column above, and
only different tables load in parallel.

## A schema from elsewhere

Pagila, on PostgreSQL 18 with pgvector, has 70 tables and partitions, 122,209 rows and a virtual
generated column. With the policy that `policy suggest` drafted, the row counts were equal, the
schema dumps differed only by the replica identities and their event trigger, and none of its 999
email addresses was in the snapshot's files. With an empty policy, a domain's check constraint
refused a tokenized year, and the error named it.

## A lost generation

A fault test restarted the snapshot node on an empty disk. Each partition that needed a generation retried its fetch for
ever, newer generations did not help, and the node would have cut none for a day, since the catalog still listed one.

Marking a generation as lost in the catalog was considered. But loss differs by machine: a worker with a copy should keep
using it, and a disk can come back. So each partition keeps its own list until it is reassigned, and only a definite answer
counts: a missing file, a wrong length or a wrong checksum. An older generation is only staler. A newer one already has the
session's writes, which a replay would repeat, so such a session is dropped.
