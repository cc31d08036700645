# A crash that production had too failed the gate (CHECK-3)

- **Found by:** an independent tester (a model).
- **How it showed:** A request on which production's process had ended gave an uncompared `service exit process`.
- **Cause:** Only a request that fails alone explained a crash, and a `production_failed` request is never executed
  alone.
- **Fix:** Such a request explains the crashes for which it is a contender.
- **Test:** `tests/cases/failover/fixed_crash_fails_gate.py`
