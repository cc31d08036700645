# A restart of the source standby ended the change log (OPERATOR-11)

- **Found by:** a tester (a model), whose part was the operator's tools.
- **Symptom:** In the documented configuration, PostgreSQL invalidated the slot, 12 of 12 regressions matched, and the gate passed.
- **Cause:** `hot_standby_feedback` protects the slot's catalog rows only while the standby is connected, unless it streams from a physical slot.
- **Fix:** The docs require `primary_slot_name`, and `doctor` and `up` name a standby that lacks either setting. The requests without a state [count
  against the gate](../lost-states.md). As a precondition, it would have removed the whole change log to prevent a gap in it.
- **Still true:** Without the physical slot, the log ends. The primary has then removed the rows that decoding needs, and shadowtee writes nothing
  there.
- **Tests:** `runbook/standby_restart_loses_slot.py`.
- **Cost:** One query in `doctor`.
