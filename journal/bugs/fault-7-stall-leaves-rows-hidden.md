# Rows that were deleted during a stall stayed hidden (FAULT-7)

- **Found by:** a tester (a model), of the whole system under faults.
- **How it showed:** Identical code had mismatches after the change log had continued.
- **Cause:** The control's unlogged updates were added to the shared rows, and nothing removed them.
- **Fix:** They are a separate layer for the sessions that run on the rows of that end of the log.
- **Cost:** None.
- **Test:** `tests/cases/faults/stall_leaves_deleted_rows_hidden.py`.
