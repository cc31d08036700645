# A wrong update of another session's row matched in a named database (STORE-2)

- **Found by:** an independent tester (a model).
- **How it showed:** 25 cents for 2,500 matched in 12 of 12.
- **Cause:** Executed alone, neither side found the row.
- **Fix:** A request that lacked other sessions' writes, and did not reach a table on which an unpaired effect names it,
  is `state`.
- **Second fix:** On a loaded machine, 3 and 7 of the 12 still matched. Inferred: the invoice's request was in progress too, so
  the effect named two routes. A write that does nothing alone is now `state` in that case as well. The script then
  passed 6 of 6 times, against 2 of 6.
- **Test:** `tests/cases/stores/named_database_hides_cross_session_update.py`
