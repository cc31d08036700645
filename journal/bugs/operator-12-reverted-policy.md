# After a policy was reverted, a run started on its old generation (OPERATOR-12)

- **Found by:** a tester (a model), whose part was the operator's tools.
- **Symptom:** `status` was healthy during the reload, and 12 of 12 regressions matched.
- **Cause:** `run start` accepted a generation of an earlier period of the fingerprint. Discarding a follower for a new policy set no cause for
  `status`.
- **Fix:** A run without `--from` is refused until a generation follows the last period of another fingerprint. `status` reports the ended log after
  every change of the key or policy.
- **Tests:** `runbook/reverted_policy_uses_ended_change_log.py`.
- **Cost:** None.
