# Three ordinary migrations ended the change log (OPERATOR-2)

- **Found by:** a tester (a model), whose part was the operator's tools.
- **Symptom:** The follower diverged at an added column with a backfill and `SET NOT NULL`, at a column that was added to an `INHERITS` parent, and at
  a dropped column with a foreign key.
- **Cause:** The catalog is read ahead of the stream, so the constraint preceded its backfill. An inherited column has no line in its table's dump. No
  entry but an index could be removed.
- **Fix:** A required column without a value for the existing rows becomes `NOT NULL` at the next cut, after the stream has caught up. A parent's
  statement also covers its children, unless one masks the value differently. A removed foreign key is dropped.
- **Tests:** `repeats_a_required_column_with_a_backfill`, `repeats_the_columns_of_an_inheritance_parent_and_drops_a_foreign_key`.
- **Cost:** One optional field in the follower's state.
- **Later fix:** [RECHECK-7](recheck-7-validated-check.md) replaces the special case for a required column.
