# A returning standby kept its follower of a replaced policy (RUNBOOK-8)

- **Found by:** a tester (a model), on the operator's tools.
- **Symptom:** Names that the corrected policy masks stayed on its disk while capturing was disabled.
- **Cause:** The standby deleted only the replicas of its own process.
- **Fix:** Whenever a node learns the active fingerprint, it deletes the rows of each stored follower that has another one or cannot be resumed.
- **Tests:** `runbook/standby_keeps_follower_of_replaced_policy.py`.
- **Cost:** None.
