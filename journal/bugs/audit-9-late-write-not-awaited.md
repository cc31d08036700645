# A lane did not wait for a write 600 ms after the response (AUDIT-9)

- **Found by:** an independent tester (a model).
- **How it showed:** 20 of 20 late credits to closed accounts matched, and the gate passed.
- **Cause:** A probe waits 250 ms, and longer only for an unpaired effect. The late writes paired in the concurrent
  replay, so the route had no settle time.
- **Fix:** Two executions of each writing route wait until production's later commits that share an identifier with the
  request. That costs up to twice `call_window` for each such route. A late write without a shared identifier is still
  not awaited (M3).
- **Test:** `tests/cases/background/late_write_is_not_verified.py`
