# A snapshot node with a full disk never yielded to its standby (FOLLOW-4)

**Found by** a tester (a model) of the change log's fixes.

**Symptom.** The node resigned and was elected again, five times. No verdict appeared, and production retained WAL.

**Cause.** A resigned epoch was vacant only for the node that had resigned it. That did not matter while such a failure ended the log.

**Fix.** It is vacant for every node, and the one that resigned gets it only if no standby reports.

**Test.** `runbook/full_disk_node_never_yields_to_standby.py`.
