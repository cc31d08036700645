# A required column that production dropped turned off its table's states (RUNBOOK-2, in part)

- **Found by:** a tester (a model), on the operator's tools.
- **Symptom:** The state server refused production's next insert, and 12 regressed requests matched.
- **Cause:** The earlier generation keeps the column, and a date has no placeholder.
- **Fix:** An insert copies another row's value into a required column that the generation has logged and the change lacks. That satisfies any type, domain and
  check of that column alone. Dropping `NOT NULL` on the state server was rejected, since its lock would wait for every branch.
- **Still true:** The change is still refused if the dropped column was unique, if the table is empty and the type has no placeholder, or if production has
  dropped a unique index and inserts a duplicate.
- **Tests:** `runbook/dropped_column_turns_off_states.py`.
- **Cost:** One subquery for each insert statement on such a table.
- **Later fix:** Such a change of the schema causes a generation at once, and at most once in `min_interval`, so the table is stale only for one cut
  (`cuts_at_once_for_an_incompatible_schema_but_only_once_in_the_minimum_interval`). Removing the index on the state server was rejected: its earlier states need it, as for `ON CONFLICT`.
