# One state server per host, and what it cannot serve

## Problem

[Branches](branches.md) give each execution a past state, but they refuse DDL, temporary tables, `TRUNCATE`, `setval` and large objects.
When the branch engine first became the default, such a request was `inconclusive`, and a service with `ALTER TABLE ... IF NOT EXISTS` at its start
never became ready. Rows that a service wrote as it started were discarded by the first reset. After one change that a migration
refused, every later request was inconclusive.

The options below were reasoned and tested for their verdicts. Their speeds were not measured against each other.

## Where a refused request runs

| Option | Result |
|---|---|
| Point the same processes at a private database | Keeps process memory, but breaks every pooled connection, and a service may fail its next request for that. |
| Make every executor private after the first refusal | Simplest. One rare route would cost all others their generated keys, split views and observed reads. |
| Try the branch first for every request | Needs no memory of routes. But each attempt fails on one side of a serving pair, whose two processes then have different memories. |
| **A second engine, and the route stays on it** | Chosen. The pool, the search and the verdict are the same code, since only the opening of a branch differs. |

Both sides move together. With one side private, only the other would draw production's keys.

A private database reports no reads. The first version reported an empty list of tables, which the search took as proof that every state was
equivalent, so it tried only one. It now reports every logged table.

No reset undoes DDL or a truncation, so the database is replaced and its service restarted. The replacement applies the change log from the generation on.

## What a service writes as it starts

| Option | Result |
|---|---|
| Start it once on the image, as a migration | Each process writes its own random values, such as an instance ID, and idempotent DDL would still be refused. |
| Load the rows as a patch | A seeded counter would hide production's later increments. |
| Drop a row once the change log changes it | Exact, but an idle executor would have to scan the history before the horizon passes. |
| **Write each row only where production's is as the start found it** | Chosen. It needs no history. A value that returns to its old one is replaced again. |

A start draws from a separate part of each sequence's range, so that the sides' requests draw equal values even if their starts did not.

## A migration that production's changes do not fit

Restarting the partition without the change log would have rebuilt each session's writes. It would also have moved the uncommitted requests before the
refusal to the snapshot, so verdicts would depend on when commits happened. Instead, only later requests move to an engine on the fixed snapshot. A
session that spans the refusal lacks its earlier writes there, and the control shows that.

## `pg_sleep`

A backend in `pg_sleep` first counted as idle, because only time ends that wait. But it is real time. Virtual time then jumped to
`request_timeout`, and five tests gave correct candidates a mismatch. The backend now counts as busy. A virtual `pg_sleep` would save the wait, but
needs a deadline that the timeline reads for each branch, and would not work in a private database.

## Cleared booleans

Matching a message's false fields with column names misses a renamed field. Failing the gate whenever the control reads such a column and writes to
an uncaptured store would be sound, but names columns that nothing uses. So the sides are compared with one column at a time set to `true`. All
at once could let one flag hide another's branch. The update touches the whole table, so above 10,000 rows the sound rule applies.
