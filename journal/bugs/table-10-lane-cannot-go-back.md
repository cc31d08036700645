# A lane went back wrongly, or failed (TABLE-10 to TABLE-13)

- **Found by:** an independent tester (a model).
- **Symptom:** A correct candidate read NULL in a column that its migration had filled (TABLE-10). Lanes failed after a
  `TRUNCATE` (TABLE-11), with a `NOT VALID` constraint (TABLE-12), and beside a job that deletes its rows (TABLE-13).
- **Cause:** A delete was reversed from production's image. The search's oldest state was limited only by truncations that
  the lane had already passed. A restored row was checked against the constraint. The job's delete was undone in a
  transaction of its own, so the job repeated it before production's.
- **Fix:** A transaction that deletes from a table with an added column is reversed from the lane's own images. No state
  before a truncation is searched if one after it is. `NOT VALID` checks get an exception for the writer's role. The undo
  and production's changes are one transaction.
- **Not covered:** With a migration's trigger, the undo is still a transaction of its own.
- **Cost:** Those deletes are applied one transaction at a time. A service that reads the catalog sees the exception.
- **Test:** `database/lane_loses_migrated_column_across_delete.py`,
  `change_window::tests::no_state_before_a_truncation_is_searched_after_one_behind_it`,
  `row_writer::restores_a_row_that_violates_a_constraint_that_is_not_valid`, `database/lane_fails_beside_outbox_poller.py`.
