# A new object with the name of a dropped one ended the change log (RETEST-23)

- **Found by:** a tester (a model), whose part was the fixes of the follower.
- **Symptom:** The follower diverged at a migration that dropped a table and created a view of its name, or reused its key's name. The fix of DROP-1 had caused that.
- **Cause:** The drop was [deferred](../deferred-steps.md), and the creation was not.
- **Fix:** If a migration's script fails, it is repeated with every deferred drop. Those tables and columns then lose their unread changes, as before DROP-1 was fixed.
- **Tests:** `runbook/reused_index_name_ends_change_log.py`.
- **Cost:** One more dump for such a migration.
