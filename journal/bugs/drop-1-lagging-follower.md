# A drop lost the earlier changes that a lagging follower had not read (DROP-1)

- **Found by:** a tester (a model), whose part was the operator's tools.
- **Symptom:** By the code, and then in a test: an update of a column is missing from the log if the column is dropped before the follower reads it.
- **Cause:** The follower masks with production's current catalog, which lacks what was dropped.
- **Fix:** When the periodic comparison finds a dropped table or column, the follower first catches up with the masker that it has.
- **Cost:** That comparison waits for the backlog.
- **Later fix:** The follower keeps a dropped table or column until the stream has passed the drop, and takes its types from its own catalog ([the design](../deferred-steps.md)).
  `a_column_that_is_dropped_while_the_node_is_stopped_keeps_its_earlier_changes` now passes, and `random_migrations.rs` drops both while the follower lags.
- **Still true:** A dropped partition, and a table or column with a composite type, lose the changes that the follower has not read. The latter's attributes can have changed unseen, and a value must not reach another type's masker.
