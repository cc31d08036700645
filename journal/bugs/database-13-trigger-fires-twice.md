# A lane that went back fired a migration's triggers again

- **Found by:** an independent tester (a model).
- **Symptom:** A counter that a new trigger maintains was 4 instead of 2, and 30 of 30 requests were mismatches.
- **Cause:** Going back applied the reverse of production's rows, which does not undo what the triggers wrote.
  Suppressing them on the way back leaves those writes too.
- **Fix:** With such triggers, a lane applies each transaction under a label that its change stream reports, keeps the
  rows that it wrote, and goes back by undoing those.
- **Cost:** Such a candidate's lane takes one round trip for each of production's transactions, and decodes them. It
  cannot go back across one above 16 MiB.
- **Test:** `equal_inputs::a_migrations_trigger_is_undone_with_its_transaction_and_ignores_a_patch`; the lane itself in
  `tests/cases/database/lane_fires_migration_trigger_twice.py`.
