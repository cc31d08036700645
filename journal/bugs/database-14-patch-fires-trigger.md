# Restoring a session's value fired a migration's trigger

- **Found by:** an independent tester (a model).
- **Symptom:** A session wrote 500 to a new column and read 900 in a lane.
- **Cause:** A migration's triggers fire for every session that does not set `shadowtee.suppresses_triggers`, and the
  setup session did not.
- **Fix:** It sets the parameter.
- **Cost:** None.
- **Test:** `equal_inputs::a_migrations_trigger_is_undone_with_its_transaction_and_ignores_a_patch`.
