# A wrong value in an encrypted cookie matched when it reached a row (STORE-3)

- **Found by:** an independent tester (a model).
- **How it showed:** A discount of 5,000 for 500 matched in 12 of 12.
- **Cause:** A lane sends production's cookie to both sides, and only a difference in the response or a call led to a
  session replay.
- **Fix:** An unpaired row of its time does too, with a backoff on routes where that finds nothing.
- **Test:** `tests/cases/stores/rails_cookie_hides_wrong_row.py`
