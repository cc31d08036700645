# A crash during a request passed the gate (LANE-1)

- **Found by:** a developer (a model), while fixing TRACE-1.
- **How it showed:** The candidate exited during its process's 25th request. 30 of 30 requests matched, and the gate
  passed.
- **Cause:** A request that differed in the concurrent replay excused every effect of its time, and a request that loses
  its process always differs.
- **Fix:** A crash is explained only by a request that also fails or crashes when executed alone.
- **Test:** `tests/cases/failover/warm_crash_passes_gate.py`
