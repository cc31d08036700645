# A data race in a call to a stub passed the gate (RESTORE-7)

- **Found by:** an independent tester (a model).
- **How it showed:** Concurrent orders sent each other's text messages. All 100 matched.
- **Cause:** The sign test compared each side only with production, which has no such call.
- **Fix:** For those calls, the control's execution alone is the reference.
- **Test:** `tests/cases/connectors/race_in_stub_call_passes_gate.py`
