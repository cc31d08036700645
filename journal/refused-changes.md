# After the migrated schema refuses one of production's changes

## Problem

The applier of the candidate's state server stopped at the first refused change, and every later request ran on the snapshot.
Two scripts showed wrong matches: a refund of a row that the snapshot lacks (10 of 10 matched, and the gate passed), and an
error on a table that had nothing to do with the refusal (5 of 5 matched).

## Options

| Option | Result |
|---|---|
| Fill an added `NOT NULL` column with a placeholder | Adopted. It removes the most common refusal, but not that of a rename or a `CHECK`. |
| Execute on the stale table, and judge each row by the omitted changes | Not built. The control's server has no refusal, so the sides would see different rows. The two-stage engine linked requests to omitted rows by value, which caused TIMER-5 and PATCH-1. |
| Omit the refused table, and move a session to the snapshot at its first use of it | Not built. A long session would never return to production's rows, and would lack its earlier writes. |
| Omit the refused table, and move only the request | Adopted. The error on the other table is a mismatch 5 of 5 times. |

## Design

- The applier finds the table by applying the transaction without one table at a time. If no such attempt succeeds, all of the
  transaction's tables become stale. With an added trigger it stops as before, since the trigger can write any table.
- An execution in which either side uses a stale table is abandoned. After a rename, so is one in which only the candidate uses some table.
- A session has a second memory for the snapshot. Before a request uses it, the session's requests since the last use are repeated there.
  One memory would apply a write twice on production's rows, or not at all on the snapshot's.
- A request on the snapshot can write an added column, which production's rows then lack. That table also moves its requests to the snapshot.
  It is committed with the verdict, and a request that differs looks for it while it waits for the [shared rows](shared-rows.md). Before that, 6 of 6 correct reads in two partitions
  were `not_reproduced` (STALE-1). They are now `state`, since the snapshot lacks the other session's inserts. The table is committed with its generation, because a newer one has no refusal.
- On the snapshot, a request is `state` if production's commit for it changes a table that the control did not write. None of the 10 refunds matches.

Each such request costs one abandoned execution and one fetch of its session's history. That cost has not been measured.
A read on the snapshot can still hide a regression that needs production's later rows (AUDIT-6).
