# The usual ways to add a constraint ended the change log (RECHECK-7)

- **Found by:** a tester (a model), whose part was the fixes of evidence, states, restoration and the follower.
- **Symptom:** The follower diverged at a check that came with its backfill, at `VALIDATE CONSTRAINT`, and when a table lost its last grant.
- **Cause:** A constraint was added before the stream had delivered its backfill, and an entry of the dump could be neither removed nor replaced.
- **Fix:** [Restrictions wait for the stream, and any entry without rows can be dropped or replaced](../deferred-steps.md). That also covers `SET NOT NULL`, defaults, dropped constraints, functions, views,
  triggers, policies, enum labels and new roles, which ENDURANCE-2 lists. A change that the follower's server refuses now causes a dump before it ends the log.
- **Still true:** A replaced function or view still [ends the log](onboard-1-replaced-view.md), without a reload. Renames, rewrites, other column types and the truncation of one partition reload the server. A check whose expression has several lines in the dump cannot be added to an existing table.
- **Tests:** `runbook/validated_check_ends_change_log.py`, `a_constraint_follows_the_rows_that_violate_it_and_precedes_no_later_one`, `a_label_ends_the_log_only_for_an_enum_that_is_masked`, and `random_migrations.rs`.
- **Cost:** A second dump and reconnection for a migration with a restriction or a drop, and a second reconnection for any other. The follower's state has version 6, with a `DROP` statement for each entry.
