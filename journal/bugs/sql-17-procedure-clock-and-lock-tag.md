# `now()` in a procedure and `pg_locks` differed from PostgreSQL's (SQL-17)

- **Found by:** a tester (a model), of the database side of replay.
- **How it showed:** 9 of 10 correct requests failed.
- **Cause:** After a procedure's `COMMIT`, a cached simple expression of PL/pgSQL reaches neither the planner nor the
  executor, whose hooks set the transaction's time. An advisory lock has its branch in the field that `pg_locks` shows
  as `objsubid`.
- **Fix:** The hook that checks each function call sets the time too, since an expression is initialized again in each
  transaction. `pg_locks` is redefined to subtract the branch, and to omit other branches' advisory locks.
- **What remains:** A simple expression without any function, such as `CURRENT_TIMESTAMP` alone, reaches no hook if it
  is the first statement after the `COMMIT`.
- **Test:** `tests/cases/sql/procedure_clock_and_lock_tag_differ.py`
