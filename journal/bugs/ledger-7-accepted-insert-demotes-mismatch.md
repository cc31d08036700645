# An accepted extra row turned its session's later mismatches into matches (LEDGER-7)

- **Found by:** an independent tester (a model).
- **How it showed:** After an accepted audit row, 20 of 20 responses with status 500 matched.
- **Cause:** No patch expressed the row, so a session replay, which lacks other writers' rows, could overrule every lane of
  the session.
- **Fix:** A row that only the candidate inserted is a patch too. A lane inserts it, with production's keys, and first
  advances its sequences past it. **Partly open:** another accepted surplus or missing write still lets the session replay
  decide.
- **Test:** `tests/cases/core/accepted_insert_demotes_mismatch.py`
