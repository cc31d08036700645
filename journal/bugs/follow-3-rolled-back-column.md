# A column that was added and dropped made any later column end the change log (FOLLOW-3)

- **Found by:** a tester (a model), on the follower.
- **Symptom:** A plain new column ended the log even after a new generation, and 12 of 12 regressed requests matched.
- **Cause:** A table's `attribute_count` advanced only by the columns that the follower had added, so the gap in the column numbers remained forever.
- **Fix:** A schema check that finds a higher count and no other difference catches up, and then stores that count. The stream has no value of the dropped
  column after that.
- **Tests:** `runbook/rolled_back_column_ends_later_change_log.py`.
- **Cost:** That check reads production's catalog once more.
- **Later fix:** The check that precedes a batch notices a higher count, and fields that no dump has are skipped. If a new column still follows an unseen one, and gets a value before the stream has passed
  the dump, the log continues, since no generation has that column. The next cut reloads ([the design](../deferred-steps.md)).
  The tests are `a_column_can_follow_one_that_was_added_and_dropped_unseen` and `a_generation_has_no_value_of_an_unseen_column_under_a_later_ones_name`.
