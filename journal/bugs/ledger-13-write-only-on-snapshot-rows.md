# Production's own version failed the gate for a write that only the snapshot's rows led to (LEDGER-13)

- **Found by:** an independent tester (a model).
- **How it showed:** A login created a wallet with a random code unless it existed. After a worker's restart, both sides had
  20 `unowned_rows`.
- **Cause:** No lane took that path, so the code's noise was never measured, and a session's first request got no session
  replay.
- **Fix:** It gets one if its lane lacks the target of a differing effect that names it. Equal sides there explain the
  effect.
- **Test:** `tests/cases/failover/restart_fails_own_version.py`
