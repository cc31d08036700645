# A regression passed the gate during a stall of the change log (STALL-1, RECHECK-14)

- **Found by:** A tester (a model), of the fixes.
- **How it showed:** The snapshot node stayed down after a run's first request. The other requests ran on old rows, a regression
  matched, and the gate passed.
- **Cause:** The gate counted the verdicts of a stall as conclusive once any request had had its state.
- **Fix:** They count against `min_conclusive_ratio`, unless the request read no row ([the options](../lost-states.md#the-gate)).
  The first version took `INSERT ... SELECT` for such a request, which a tester of the fix showed (RETEST-4).
- **Test:** `faults/insert_select_during_stall_passes_gate.py`, and `faults/regression_during_stall_passes_gate.py`.
- **Cost:** A run in which a stall covers a tenth of a route's reading requests must be replayed for a release.
