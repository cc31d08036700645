# A cancelled cut left its change log under a withdrawn policy (OPERATOR-7)

- **Found by:** a tester (a model), whose part was the operator's tools.
- **How it showed:** Rows that a wrong `keep` had stored stayed on the snapshot node and the log nodes, and no generation could be
  removed for them.
- **Cause:** A cut starts its segment before the generation is registered, and removal knows only registered ones.
- **Fix:** The scheduler remembers when its unregistered cuts began. Once their fingerprint is replaced, and no generation has it,
  it deletes the segments from then on. A node that restarts in between forgets that, and the segment then stays until the
  preceding generation expires.
- **Test:** `tests/cases/runbook/cancelled_cut_keeps_change_log.py`
