# Dropping a column with a check ended the change log (ONBOARD-4)

- **Found by:** a tester (a model), whose part was the operator's tools.
- **Symptom:** The follower diverged at the drop of a column with a check or a unique constraint.
- **Cause:** The constraint's entry had disappeared, which the follower could not repeat.
- **Fix:** That of [RECHECK-7](recheck-7-validated-check.md).
- **Tests:** `runbook/dropped_checked_column_ends_change_log.py`, and `random_migrations.rs`.
- **Cost:** None beyond that.
