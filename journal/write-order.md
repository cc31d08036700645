# Writes whose order matters

Each request runs alone on a branch, and its writes become a patch. Two bugs came from writes that depend on each other.

## A delayed write and the session's next one (RECHECK-12)

| Option | Result |
|---|---|
| Date the delayed row's values at its commit | Rejected by reasoning. One change of a row does not show whether the statement assigns, adds or has a guard, so write-behind of a counter would lose increments. |
| Hide the delayed write from the next write | Built earlier and undone: ordered write-behind failed in 12 of 12 sessions (RECHECK-8). |
| Execute the first request again on the second one's row | Rejected by reasoning. It misses a timer that the second request cancels, and that row already has the first one's increment. |
| **Execute the requests as one sequence, with production's gaps** | For rows and for Redis keys, the reads after an assignment are mismatches. Those after an increment, a guarded write and a cancelled one match. |

The control runs the same sequence. A value counts only if the control leaves in it what it left in the request's own execution, since the sequence lacks other sessions' writes.

## A value that derives from another session's (PROMISE-1)

| Option | Result |
|---|---|
| Replace the difference once the other partition's row has arrived | Rejected by reasoning. A third write may have built on the first result, so each check would have to wait for the previous one. |
| Let every update of an added column wait | Rejected by reasoning. Most are assignments, and [such waits](waits.md) had left the serving pair idle 61% of the time. |
| Learn it from a later check | Rejected by reasoning. The first lost update already fails a correct candidate's gate. |
| **Repeat a route's first writes on other old values, and wait only if the result changes** | All 24 reads of an appended value match, where 8 did. |

The first old value is the one that was just written, which fits any type. An idempotent write such as `COALESCE` needs a substitute too. A third execution rules out a random value.

That alone left 8 of 24 reads of an upserted counter wrong. Its updates were correctly found to need no wait, but the fold replaced an inserted row with each update instead of adding the increment.

## An insert that copies a late value (DEFERRED-1)

A session's later checks now wait for the check of its insert. `faults/insert_copies_late_added_column.py` passed without that wait too, in one run, so no test shows the bug or confirms the fix.
