# A session that moved reverted another's later write (FAULT-11)

- **Found by:** a tester (a model), of the whole system under faults.
- **How it showed:** After a lost slot, the value of the session that moved last won.
- **Cause:** A restoration added the session's old differences to the shared rows.
- **Fix:** It never changes the shared rows, which come from the log alone.
- **Cost:** None.
- **Test:** `tests/cases/faults/moved_session_reverts_shared_value.py`, and the model in
  `crates/replay/src/engine/restoration/tests.rs`.
