# An upsert that skipped a sequence value was inconclusive (SQL-19)

- **Found by:** a tester (a model), whose part was SQL.
- **How it showed:** 10 of 10 requests of production's own version were `state`.
- **Cause:** The change log has only the keys of inserted rows. The conflicting row drew the first, so each new row got the next one's.
- **Fix:** A branch reports its draws from the supplied sequences. In the next attempt, a draw that no row of the control has
  kept gets a value of the reserved range.
- **Test:** `tests/cases/sql/skipped_sequence_value_is_inconclusive.py`
- **Cost:** One further execution for such a request.
