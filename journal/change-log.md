# The change log has the follower's stored rows

## The problem

To execute a request on the state that production had, an overlay needs every table's changes, and must know up to which
time it has them all. The log had SQL statements for the tables in `live_tables`, with no completeness mark. Statements
cannot be compared with a service's rows, or undone. The follower applied 18,800 rows/s, one statement for each.

## Where the row images come from

| Option | Result |
|---|---|
| Log the masked values of production's stream | Rejected without building. The stream has only the key of an old row. A masked array, `jsonb` or `char(n)` is not in canonical form, so it would differ from a service's equal write. A generated column is computed from unmasked values. |
| Decode the follower's own WAL | Rejected without building. It is exact, but a set-based apply loses the boundaries of production's transactions, and decoding costs 15 µs for each row again. |
| **`RETURNING` on the follower's statements** | Chosen. A test compares the result with a shadow database's change stream for the same writes. |

`RETURNING` had a fault that the first version missed: a delete is a few bytes in the stream and a whole row in the result,
so a batch of 1 MiB could return gigabytes. The result now has a limit of 16 MiB, and a batch above it is halved.

## Completeness without writing to production

A heartbeat row or `pg_logical_emit_message` would be simplest, but both write to production. The follower samples the WAL
positions every 50 ms instead, and a sample counts once the stream has passed it.

- The flush position alone misses an asynchronous commit, which is visible before it is flushed.
- The insert position alone stalls, because an open transaction's WAL can stay unflushed. So both are used, the flush position
  with a margin of three times `wal_writer_delay`.
- The flush position can be inside a record, which the stream never reaches. A server that answers four requests with the same
  position has sent all that it can.

An end record would not be written by a follower that crashes. A segment is open while its writer holds a lock on it, so the
kernel ends the log.

## A migration's triggers

They must fire for applied rows, and not for undone ones, whose effects are undone separately. `session_replication_role` has
no third group. Enabling them in each transaction would lock the table and invalidate the service's plans, so each gets a
`WHEN` condition on a parameter. They are told from production's by name, since migrations drop and recreate triggers.

## Speed

`cargo test -p shadowtee --bench database -- follower`, dev profile, 32 shared cores. The load average was between 30 and 145,
so differences below a third mean little. No version was timed on an idle machine or in a release build.

| Version | Follower, rows/s | Overlay, rows/s |
|---|---|---|
| Set-based statements, with masking, applying and logging on one thread | 27,300 to 41,200 (7 runs) | 48,700 to 69,800 |
| Masking and logging on other threads | 35,500; 39,300; 39,200 | 59,800 to 72,600 |
| No nearly empty batch after a wait | 46,700; 45,200; 44,200 | 59,000 to 72,600 |

The guess that the server was the limit was wrong for the first version: the client's thread used more CPU than the follower's
backend. After the second, the timer closed a nearly empty batch whenever the receiver had waited, so the stages still took turns.

The target of 100,000 rows/s is missed. In the last version the WAL sender took 14.7 µs for each row, the follower's backend
16.6 µs and the overlay's 11.9 µs. `test_decoding` in production therefore limits this machine to 68,000 rows/s. Going further
needs several slots or `pgoutput`, which needs a publication there, and several appliers.

## Cutting a generation

Stopping the follower to copy its files stalled the log for the whole copy. `pg_basebackup` ends at a position that the follower
does not choose, and cannot share extents. The follower uses `pg_backup_start` and copies the files itself, and pauses only for
`pg_backup_stop`, which makes the copy end between two of production's transactions.

## Read replicas

| Option | Result |
|---|---|
| `default_transaction_read_only` by the address that a client used | Needs a login trigger (release 17), a server module or a proxy that ends TLS. `pg_is_in_recovery()` stays false, and `BEGIN READ WRITE` escapes it. |
| **A hot standby on a second overlay, with `remote_apply`** | Chosen. It has PostgreSQL's own behaviour, and costs a second server only where `replica_addresses` is set. |

## `CREATE INDEX CONCURRENTLY` and the change stream

A WAL sender that nobody reads from blocks inside its transaction, and the index waits for its snapshot. The first two tests of
this passed without a fix: a plain table gives the sender no snapshot, and neither does an enum column. A column default does.
Starting the stream later would have fixed only a service's start, so unread input is moved to a file.
