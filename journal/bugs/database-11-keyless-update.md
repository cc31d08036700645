# A bulk update of a table without a key stalled the follower for ever

- **Found by:** an independent tester (a model).
- **Symptom:** After an update of 100,000 rows, the follower timed out and started the transaction again, without end.
- **Cause:** Each row was a scan of the table, and no status was sent while a batch was applied.
- **Fix:** The status is sent every second. Consecutive, independent changes of such a table are one statement, which
  locates all of their rows in one scan. An index on the follower would have been copied into each generation.
- **Cost:** Each batch of about 1 MiB still scans the table once.
- **Test:** `change_log::a_bulk_change_of_a_table_without_a_key_does_not_scan_it_for_each_row`.
