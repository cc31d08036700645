# A failover lost the pending race checks (RACE-2)

- **Found by:** a developer (a model), from the design.
- **How it showed:** A worker was killed after its last verdict and before its checks, and a candidate with a lost update passed the gate.
- **Cause:** Pending checks were only in the worker's memory.
- **Fix:** Each commit lists them, and the partition's next owner makes them ([the options](../race-check.md#pending-checks-at-a-failover)).
- **Test:** `tests/cases/failover/failover_loses_race_check.py`
- **Cost:** One lookup in the log for each attempt that starts after a commit. A check that no further request replaces within a minute needs a separate engine, with two pairs.
