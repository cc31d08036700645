# A new table's `OWNER TO` reloaded the follower (VERIFY-5)

- **Found by:** a tester (a model), whose part was the fixes of the operator's tools.
- **Symptom:** After any drop of a table, production's own version failed its gate with 21 of 35 `state` verdicts.
- **Cause:** The fix of OPERATOR-3 took each write of the row type for a rename.
- **Fix:** A write by the command that has written the owner's row in `pg_shdepend` does not count.
- **Test:** `runbook/new_table_with_owner_reloads_follower.py`
- **Cost:** A rename before such a command is missed. The bootstrap superuser has no such row, so giving it a new table still causes a reload.
