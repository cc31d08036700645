# A rename that was undone lost the table's changes (OPERATOR-3)

- **Found by:** a tester (a model), whose part was the operator's tools.
- **How it showed:** Writes under a table's temporary name were missing from the change log and from later generations, and
  nothing was reported.
- **Cause:** The stream has only names. An unknown one was taken for a dropped table's, since the schema had not changed.
- **Fix:** A rename writes the table's row type. Before a name is ignored, the follower diverges if a followed table's row type is
  as new as that change. That missed a temporary name that it already ignored, and a rename back in a transaction that had its
  ID before the change.
- **Test:** `tests/cases/runbook/reverted_rename_loses_changes.py`
- **Cost:** One query for each unknown name. Such a rename costs a reload, like any other.
- **Later fix:** The follower stores the ID of each row type's last writer, and compares it for equality before it stores a batch in which it has skipped a change
  (`a_rename_that_is_undone_ends_the_log_whatever_the_name_and_the_order_of_transaction_ids`). Each such batch costs one query.
- **Last fix:** A table that was filled under an ignored name, and renamed before the follower saw it, lacked those rows. If any name is ignored, a new table whose row type was written after its creation now makes the
  next cut reload (`a_table_that_is_filled_under_a_dropped_name_and_renamed_keeps_its_rows`). It costs one query for each new table.
- **Still true:** That leaves out a new partition, a table whose [owner changes](verify-5-owner-of-new-table.md) after the rename, and on a standby a rename in the creating transaction.
