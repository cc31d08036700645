# A drop lost the earlier changes that a lagging follower had not read (DROP-1)

- **Found by:** a tester (a model), whose part was the operator's tools.
- **Symptom:** By the code, and then in a test: an update of a column is missing from the log if the column is dropped before the follower reads it.
- **Cause:** The follower masks with production's current catalog, which lacks what was dropped.
- **Fix:** When the periodic comparison finds a dropped table or column, the follower first catches up with the masker that it has.
- **Still true:** A drop that a restart or another change of the schema reveals still loses them. The follower's state has no column types, so it
  could not mask those values. Ending the log instead would lose every table's changes.
- **Tests:** None for the fix. `a_column_that_is_dropped_while_the_node_is_stopped_keeps_its_earlier_changes` shows what remains.
- **Cost:** That comparison waits for the backlog.
