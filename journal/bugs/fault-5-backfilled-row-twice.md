# A session had a row beside the migration's copy of it (FAULT-5)

- **Found by:** a tester (a model), of the whole system under faults.
- **How it showed:** After a lost slot, a correct candidate found two payments for one order.
- **Cause:** The new generation's migration had backfilled the row that the session had inserted. Its keys could also
  equal those of other sessions' rows.
- **Fix:** The engine looks up each row that was inserted into an added table before its generation, and deletes the
  migration's copy. A new key's sequence moves to a range of its own after a backfill.
- **Cost:** One or two statements for each 1,024 such rows when an engine starts, and for each table of a moved session.
- **Test:** `tests/cases/faults/moved_session_has_backfilled_row_twice.py`.
