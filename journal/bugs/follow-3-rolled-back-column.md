# A column that was added and dropped made any later column end the change log (FOLLOW-3)

- **Found by:** a tester (a model), on the follower.
- **Symptom:** A plain new column ended the log even after a new generation, and 12 of 12 regressed requests matched.
- **Cause:** A table's `attribute_count` advanced only by the columns that the follower had added, so the gap in the column numbers remained forever.
- **Fix:** A schema check that finds a higher count and no other difference catches up, and then stores that count. The stream has no value of the dropped
  column after that.
- **Still true:** A new column before that check, which is at most 5 minutes later, makes the follower diverge
  (`a_column_can_follow_one_that_was_added_and_dropped_unseen`). The catalog does not keep a dropped column's name. Comparing a row's transaction ID with that of the drop
  was rejected: IDs are not in commit order, so it could silently store the former column's values.
- **Tests:** `runbook/rolled_back_column_ends_later_change_log.py`.
- **Cost:** That check reads production's catalog once more.
