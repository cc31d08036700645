# A crash in an inconclusive request passed the gate (AUDIT-13)

- **Found by:** an independent tester (a model).
- **How it showed:** Without a change log, 4 of 64 requests read a row that the sandbox lacked. The control answered
  404, the candidate exited each time, and the gate passed.
- **Cause:** A request that failed alone explained the crash, whatever its verdict.
- **Fix:** An inconclusive request explains a crash only if the control failed too.
- **Test:** `tests/cases/failover/crash_of_inconclusive_request_passes_gate.py`
