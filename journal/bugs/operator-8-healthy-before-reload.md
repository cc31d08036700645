# After an upgrade, `status` was healthy before the reload (OPERATOR-8)

- **Found by:** a tester (a model), whose part was the operator's tools.
- **Symptom:** If a former standby started first, or the node had been killed, the operator enabled capturing too early. 24 of 24 regressions matched
  during the reload.
- **Cause:** Only the state file of a cleanly stopped follower of an earlier release raised the problem.
- **Fix:** While capturing is disabled, every node that becomes active has that problem until production's schema has been compared with its follower.
- **Tests:** `runbook/upgrade_through_standby_is_healthy_too_early.py`.
- **Cost:** One call to the controller for each epoch.
