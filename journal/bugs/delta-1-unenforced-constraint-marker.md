# A write under an unenforced constraint passed the gate (DELTA-1)

- **Found by:** an independent tester (a model).
- **Symptom:** 12 of 12 violating requests matched after a migration's `COMMENT ON TABLE`, and in an inheritance child.
- **Cause:** TOKEN-4's marker was the table's comment, and only the table and its partition root were examined.
- **Fix:** The placeholder constraint or index has the comment, and every ancestor is examined. An earlier snapshot's marker still counts.
- **Not covered:** By the code, a table whose foreign key was omitted with the unique constraint that it references has no marker.
- **Cost:** An inheritance child is also reported for a unique index of its parent, which does not apply to it.
- **Test:** `schemas::a_constraint_over_a_cleared_boolean_or_an_interval_does_not_fail_the_snapshot`, and
  `database/unenforced_constraint_marker_is_missing.py`
