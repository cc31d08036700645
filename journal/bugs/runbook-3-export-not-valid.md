# `export` failed on a row that violates a `NOT VALID` check (RUNBOOK-3)

- **Found by:** a tester (a model), on the operator's tools.
- **Symptom:** One old row prevented every export with `--all-tables`.
- **Cause:** The restore of an extract created all constraints before the rows.
- **Fix:** It drops those that are `NOT VALID`, of tables and domains, and creates them again after the rows. The format of test files is unchanged.
- **Tests:** `runbook/export_fails_on_not_valid_check.py`.
- **Cost:** None.
