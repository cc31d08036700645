# A candidate that hung until it was restarted passed the gate (TRACE-1)

- **Found by:** an independent tester (a model).
- **How it showed:** The candidate leaked a connection for each 404, and answered nothing after 20 of them. Every
  request matched, and the gate passed.
- **Cause:** The restart of an unresponsive service was no effect. Its requests matched alone, and all of one hang
  counted as one case of the sign test.
- **Fix:** Such a restart counts as a crash, unless the worker, a store or an interceptor paused meanwhile.
- **Test:** `tests/cases/failover/connection_leak_hang_passes_gate.py`
