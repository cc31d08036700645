# After a restore of the log, the follower appended where no reader could reach (RUNBOOK-10)

- **Found by:** a tester (a model), on the operator's tools.
- **Symptom:** Every new request ran on the rows of the backup, with a healthy `status`, until the next generation.
- **Cause:** The backup had a shorter, open copy of a former node's segment. The new node sealed that, and continued its own later segment.
- **Fix:** A writer has sealed its predecessors, so an open or missing one without a local copy proves a gap. The uploader looks for one at its start and every
  5 s. The node then reports it, and cuts a generation from the follower. The predecessor is sealed only afterwards, so the evidence survives a restart.
- **Later fix:** A node that has crashed uploads its longer copy before it takes over (OPERATOR-10).
- **Still true:** If only a former node had them, the states between the backup and the new generation exist nowhere.
- **Tests:** `runbook/restored_log_ends_change_log_silently.py`.
- **Cost:** One generation, without a read of production's tables.
