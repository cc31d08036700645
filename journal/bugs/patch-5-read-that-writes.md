# A `GET` that writes failed production's own version (PATCH-5, PATCH-9)

- **Found by:** an independent tester (a model).
- **How it showed:** Both sides had 20 `unowned_rows`, from the reads that rebuilt sessions (PATCH-5) or that created a
  missing row (PATCH-9).
- **Cause:** The first fix of LEDGER-4 required a route to be known for that table.
- **Fix:** An uncompared request in progress excuses the effect while its route is unknown. One that took another path gets a
  session replay, which shows its writes.
- **Test:** `tests/cases/replay/writing_read_fails_own_version.py`, `tests/cases/replay/lazy_read_fails_own_version.py`
