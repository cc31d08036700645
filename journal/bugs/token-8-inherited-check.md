# An inherited check over a cleared boolean failed the snapshot (TOKEN-8)

- **Found by:** an independent tester (a model).
- **How it showed:** With `(LIKE stock INCLUDING ALL) INHERITS (stock)`, the placeholder's name already existed.
- **Cause:** The child's own copy of the check outlasted the parent's `DROP CONSTRAINT`.
- **Fix:** The check is dropped from each descendant too.
- **Cost:** None.
- **Test:** `a_constraint_over_a_cleared_boolean_or_an_interval_does_not_fail_the_snapshot`, and `database/inherited_check_fails_snapshot.py`
