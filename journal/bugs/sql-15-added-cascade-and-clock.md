# Production's changes ran no added cascade, and got the applier's `now()` (SQL-15)

- **Found by:** a tester (a model), of the database side of replay.
- **How it showed:** 10 of 10 correct reads failed: profiles outlived their users, and new articles had a time after the
  request.
- **Cause:** The applier has the replica role, which disables the triggers of foreign keys, and belongs to no branch, so
  it had the real clock.
- **Fix:** A foreign key with a column that the change log lacks gets ordinary triggers that repeat its actions in a
  writer's session. Enabling its own triggers was rejected: they can have no condition, so they would also fire for a
  patch that deletes and inserts a row again. The extension's `set_time` gives defaults and triggers the time of
  production's commit.
- **What remains:** A private database has no extension, so its defaults see its sandbox's clock. A key that the
  migration adds between production's own columns has no action, since production keeps those rows.
- **Cost:** With such a cascade from a table that has rows, the applier writes row by row, as for any added trigger.
- **Test:** `tests/cases/sql/applier_ignores_added_cascade_and_clock.py`, and
  `an_added_foreign_key_acts_on_productions_changes_but_not_on_a_patch` in
  `crates/shadowtee/tests/database/states/equivalence.rs`
