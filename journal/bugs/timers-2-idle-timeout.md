# A pool's idle timeout hid a missing `ROLLBACK` (TIMERS-2)

- **Found by:** a tester (a model), whose part was the fixes of virtual time.
- **How it showed:** As in ENGINE-1, but the pool closed its idle connection after 10 s, and the gate passed.
- **Cause:** `check_open_write` took any end of the transaction for the service's decision.
- **Fix:** The extension counts the transactions with writes that a disconnect aborts. A private database notices that a writer's
  backend has exited. Such a transaction counts as left open if it was open at the response. A late `ROLLBACK`, and a connection
  that is closed before any timer, do not. Counting every end without a commit would have blamed those.
- **Test:** `tests/cases/timers/idle_timeout_hides_missing_rollback.py`. No test covers a private database.
- **Cost:** A private database gets one more query for each step while a write is open.
