# An accepted row turned a later mismatch into a match (VERDICT-5)

- **Found by:** an independent tester (a model).
- **How it showed:** With `audits insert` accepted, a refund of 5000 for 500 matched in 12 of 12 requests.
- **Cause:** The lane lacked the accepted row, so a session replay decided. It lacked another service's write, and both
  sides skipped the refund.
- **Fix:** A session replay clears a lane's mismatch only if its control wrote the same in the blamed fields. Otherwise
  the verdict is `not_reproduced`.
- **Test:** `tests/cases/verdicts/accepted_row_hides_later_mismatch.py`
