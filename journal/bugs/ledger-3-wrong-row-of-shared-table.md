# A wrong row matched if another route wrote to its table (LEDGER-3)

- **Found by:** an independent tester (a model).
- **How it showed:** A rare branch inserted 25000 for 250, and 3 of 3 requests matched.
- **Cause:** A contender was dismissed if a request of a route that usually writes to the table was in progress.
- **Fix:** For a difference in values, a write in progress is dismissed only if another contender shares a rare value with
  the effect and it does not.
- **Cost:** A race makes more writes suspects.
- **Test:** `tests/cases/replay/rare_wrong_row_of_shared_table.py`
