# A cancelled cut left its change log under a withdrawn policy (OPERATOR-7)

- **Found by:** a tester (a model), whose part was the operator's tools.
- **How it showed:** Rows that a wrong `keep` had stored stayed on the snapshot node and the log nodes, and no generation could be
  removed for them.
- **Cause:** A cut starts its segment before the generation is registered, and removal knows only registered ones.
- **Fix:** The scheduler remembers when its unregistered cuts began. Once their fingerprint is replaced, and no generation has it,
  it deletes the segments from then on. A node that restarted in between forgot that.
- **Test:** `tests/cases/runbook/cancelled_cut_keeps_change_log.py`
- **Later fix:** Nothing is remembered. At its start and at each new fingerprint, the active node reads the first checkpoint of each segment without a generation, and deletes the segments of a fingerprint that is
  not active and has no snapshot in the log (`runbook/restarted_node_keeps_withdrawn_change_log.py`). That also covers another host's cut.
- **Last fix:** A snapshot that was uploaded and not registered looked like a generation which restored controllers have lost. The node now marks it as `pending` before the upload, and the same sweep deletes
  a pending snapshot of a withdrawn fingerprint (`runbook/interrupted_registration_keeps_withdrawn_snapshot.py`). The absence of `registered` was rejected as evidence, since fetched snapshots lack it too.
- **Still true:** Only that host has the marker. If it never becomes active again, the snapshot stays until the preceding generation expires.
