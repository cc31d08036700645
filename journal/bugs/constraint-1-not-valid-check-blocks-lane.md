# A `NOT VALID` check failed every lane beside an open read transaction (CONSTRAINT-1)

- **Found by:** an independent tester (a model).
- **Symptom:** Production's own version had 12 of 12 verdicts inconclusive.
- **Cause:** The row writer altered the constraint after the service had started, and its exclusive lock timed out.
- **Fix:** The change stream alters it before the service starts.
- **Not covered:** A check that the service adds at its start, or a migration's trigger, still needs that lock later.
- **Cost:** Every sandbox's catalog shows the altered definition.
- **Test:** `restores_a_row_that_violates_a_constraint_that_is_not_valid`, `database/not_valid_check_blocks_lane.py`.
