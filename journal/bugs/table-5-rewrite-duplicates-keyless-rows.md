# A rewrite duplicated the rows of a table without a key (TABLE-5, DATABASE-7)

- **Found by:** an independent tester (a model), from the code.
- **Symptom:** The log had those rows twice until the next schema check, and after a truncation so had every later
  generation.
- **Cause:** The stream reports a rewrite's rows as inserts, and only a key makes the follower refuse them.
- **Fix:** The check before each batch diverges if a transaction has inserted into such a table and updated its row of
  `pg_class` without truncating it, or if the table has a new TOAST table.
- **Not covered:** A table that has only columns of fixed width, if one transaction truncates, fills and rewrites it, or if
  the follower reads the rewrite only after a later truncation. The catalog and the stream are then those of a reload.
  `a_rewrite_is_noticed_in_the_transaction_that_reloads_a_table_of_fixed_width` is expected to fail.
- **Cost:** One catalog query for each batch that writes to such a table.
- **Test:** `divergence::the_rows_of_a_rewrite_are_not_logged_again_for_a_table_without_a_key`.
