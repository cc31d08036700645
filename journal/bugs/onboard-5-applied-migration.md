# A correct candidate fails once production has applied its migration (ONBOARD-5, in part)

- **Found by:** a tester (a model), whose part was the operator's tools.
- **Symptom:** The candidate returned the token of a new column's default, and each request was a mismatch. With a new table, later loads also failed on its foreign key.
- **Cause:** The policy has no rule for the column, and the history row makes the candidate skip its own migration.
- **Fix:** [Loads no longer fail](onboard-11-violated-new-constraint.md). The mismatch is open.
- **Rejected:** Keeping the schema's default or a referenced key, which tells who has another value or such a row. Leaving the column out of the generation, since the candidate would not add it. A verdict of
  `masking` needs to know which columns only the candidate has read, and branches report only tables.
- **Tests:** `runbook/applied_migration_fails_correct_candidate.py`, which is expected to fail.
