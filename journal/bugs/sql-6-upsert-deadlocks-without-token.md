# An upsert deadlocked with an update in a branch (SQL-6, UPSERT-1)

- **Found by:** a tester (a model), of the database side of replay. Before that, `concurrent_upserts_lose_no_update` had
  failed once.
- **How it showed:** Three connections that upsert, insert and update one key got SQLSTATE 40P01, which plain PostgreSQL
  does not give.
- **Cause:** A branch discarded the token of a speculative insertion. The update's unique check then waited for the
  upsert's whole transaction, while the upsert retried and waited for the update's row lock.
- **Fix:** The log entry has the token until the upsert confirms or cancels its tuple, and a dirty snapshot gets it. A
  reader also checks the entry again after the transaction's status, since the upsert can cancel and commit in between.
  A wait for a token counts as idle, like one for a transaction.
- **Cost:** An upsert that inserts takes the branch's lock once more.
- **Test:** `a_unique_check_waits_for_a_speculative_tuple_only_until_it_is_cancelled` in
  `crates/branch/tests/branches/connections.rs`, which orders the statements with locks, and
  `tests/cases/sql/upsert_deadlocks_without_token.py`.
