# Recreating a table of `empty_tables` ended the change log (FOLLOW-1)

- **Found by:** a tester (a model), on the follower.
- **Symptom:** A job that dropped and created its staging table twice within `min_interval` made 12 of 12 regressed requests match.
- **Cause:** The check for a replaced table covered every table, including those whose rows are not followed.
- **Fix:** It covers the copied tables and their partitioned ancestors.
- **Later fix:** The follower still diverged at its next restart or change of the schema. It now compares such a table with its predecessor, and lets it reuse a dropped
  name (`a_table_of_empty_tables_can_be_recreated_and_dropped`).
- **Tests:** `runbook/recreated_empty_table_ends_change_log.py`.
- **Cost:** None.
