# A wrong update of another session's row matched in a named database (STORE-2)

- **Found by:** an independent tester (a model).
- **How it showed:** 25 cents for 2,500 matched in 12 of 12.
- **Cause:** Executed alone, neither side found the row.
- **Fix:** A request that lacked other sessions' writes, and did not reach a table on which an unpaired effect names it,
  is `state`.
- **Test:** `tests/cases/stores/named_database_hides_cross_session_update.py`
