# An earlier late call hid a data race (AUDIT-2)

- **Found by:** an independent tester (a model).
- **How it showed:** 138 of 160 charges had another customer's amount, 0.5 s after an analytics call of the session. The
  gate passed.
- **Cause:** No request within `call_window` after late work of its session was counted for the sign test.
- **Fix:** Only a request that is sent before that work's expected end is exempt. A write waits for that end if it is at
  most 250 ms away, which slows a fast replay of such sessions.
- **Test:** `tests/cases/concurrency/race_hidden_by_late_work.py`
