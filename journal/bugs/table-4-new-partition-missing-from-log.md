# The change log lacked a new partition's rows (TABLE-4)

- **Found by:** an independent tester (a model), from the code.
- **Symptom:** For up to 5 minutes the log claimed to be complete without the rows of a created or attached partition, and
  with those of a dropped one.
- **Cause:** The follower ignores a table that it does not know, and only the schema check noticed it.
- **Fix:** The check before each batch also compares the partitions of every followed table, so the log ends before it is
  wrong.
- **Cost:** About 20 reads of `pg_inherits` a second if production has a partitioned table.
- **Test:** `divergence::the_log_ends_when_a_table_gains_or_loses_a_partition`.
