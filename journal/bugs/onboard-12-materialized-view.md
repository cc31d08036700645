# A new table beside a new materialized view ended the change log (ONBOARD-12)

- **Found by:** a tester (a model), whose part was the operator's tools.
- **Symptom:** The follower diverged with "a new table may have been renamed".
- **Cause:** The stream has a materialized view's rows, and any unknown name was taken for a new table's former one.
- **Fix:** A name that the catalog has as another relation raises no such doubt.
- **Tests:** `runbook/added_table_and_materialized_view_end_change_log.py`, `a_materialized_view_beside_a_new_table_and_partition_needs_no_reload`.
- **Cost:** One query for each unknown name.
