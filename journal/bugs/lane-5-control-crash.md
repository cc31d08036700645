# A crash of the control failed the gate (LANE-5)

- **Found by:** an independent tester (a model), as a lead.
- **How it showed:** One `kill -9` of the control's service failed the gate of production's own version. The fix of
  LANE-1 made that certain.
- **Cause:** The end of either side's process was an uncompared effect.
- **Fix:** The control's is not reported. It still pairs with one of the candidate.
- **Test:** `tests/cases/failover/control_crash_fails_gate.py`
