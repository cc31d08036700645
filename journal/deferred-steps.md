# Steps of a migration that wait for the stream

## Problem

The follower reads production's catalog later than its stream's position. [The first design](schema-changes.md) took every step at once, and accepted only those that were also right for the
unread changes. Each tester then found another ordinary migration that was not: a backfill before `NOT NULL` (OPERATOR-2), one before a check (RECHECK-7), the last changes of a dropped column (DROP-1), and those of a dropped table, which
two writers logged differently (OPERATOR-10). Each earlier fix added a special case.

## Decision

A step either accepts every change on both sides of it, or it does not.

| Step | When |
|---|---|
| Add a table, a nullable column, a label or a role. Drop a constraint. Replace a function, a view, a default or grants | At once |
| Add a check, `NOT NULL`, a unique index or a foreign key. Drop a table, a column, or what they need | Once the stream has passed a dump that showed it, if the current dump still shows it |

The constraint then existed before the stream's position and after it, under one OID, so it holds there. `defer_steps` turns production's schema into the one that the follower can have now, and
`Migration::plan` is a plain difference. To make that possible, the checks, defaults and `NOT NULL` of a `CREATE TABLE` are entries of their own.

- A row that lacks a retained column proves that its transaction has made the drop or follows it. The transactions before it in its batch are applied first, so the column is dropped at exactly that commit.
- The masker takes the types of a retained table from the follower's own catalog, so the state needs none.
- A change that the follower refuses is first taken for a sign of a dropped constraint, and then of a drop that cannot wait. Only then does the log end.
- A doubt about a new table or column does not end the log, since no generation has it. It makes the next cut reload.
- A worker's generation can refuse a change that an altered definition allows. Before, the divergence caused a generation at once, so such a migration now does too, without reading production's tables.
- The digests of an earlier state are not converted, since this release's masking algorithm reloads every earlier follower anyway.

## Options

They were compared by reasoning. Only the last was built.

| Option | Against |
|---|---|
| Keep no constraint on the follower, and add them to each generation | Each cut would build every unique index, and the duplicate keys of a rewrite would go unnoticed |
| Decode empty transactions, and take each step at the commit whose ID the catalog has | A dropped object has no row, `xmin` names the last writer or a subtransaction, and a saved position would follow other commits than before |
| Copy a doubtful table again, under a second snapshot | It reads production's rows, and needs a second slot or a filter on transaction IDs |
| Defer the drop of a partition too | Its rows would stay in the root after production had removed them |
| Defer by kind, until the stream has passed the dump | A second dump |

## Wrong guesses

- That the dump's WAL position is always reached. The WAL can stay unflushed before it, so the log's completeness through the dump's time counts too.
- That a new column after an unseen one should always cause a reload. A framework's migrations often add, drop and add columns of a table without rows, so only a value in the stream does.
- That the log can continue across a replaced view or function. An earlier generation then answers differently, and nothing shows it (ONBOARD-1).
- That a retained table needs no further step. The random test dropped a column and then its table, and the insert between the two was lost.

## Verification

`random_migrations.rs` commits random statements from 25 kinds of migration and 4 kinds of write, and restarts the follower or lets it lag at random. After each transaction, the log must have production's rows, and
each generation its rows and schema, without a reload unless a table or column was added and dropped in one round.
