# A crash after every response passed the gate (VERDICT-9)

- **Found by:** an independent tester (a model).
- **How it showed:** The process exited 30 ms after each response. 12 of 12 matched.
- **Cause:** A crash was only logged.
- **Fix:** It is an effect, the write `service exit process`. So it gets contenders, is compared in rounds, and fails
  the gate if no request has it. No stored format changed.
- **Cost:** A service that is killed in the concurrent replay needs a waiver or another replay.
- **Test:** `tests/cases/verdicts/crash_after_response_passes_gate.py`
