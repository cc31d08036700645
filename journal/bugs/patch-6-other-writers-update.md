# A failure on another service's update was excused as a missing new column (PATCH-6)

- **Found by:** an independent tester (a model).
- **How it showed:** 20 of 20 responses with status 500 matched.
- **Cause:** After the first fix of AUDIT-5, the concurrent replay's match stood, although it never had that update.
- **Fix:** If the result depends on an updated row, the verdict is `state`.
- **Cost:** A correct read of a new column that another session has updated is `state` too, if a lane executes it.
- **Test:** `tests/cases/replay/null_new_column_is_excused.py`
