# Dropping a table of `empty_tables` stopped all generations (EMPTY-1)

- **Found by:** a review (a model), from the code.
- **Symptom:** Every read of production's schema failed until the setting was corrected.
- **Cause:** A pattern without a table was an error everywhere.
- **Fix:** A running follower accepts it. A resumed one accepts a pattern that matches a table which it has had. `doctor` warns of it.
- **Still true:** A load or a copy refuses it, and `status` names the pattern. There it may be a misspelling or a rename, and the table would be
  copied against the operator's intent.
- **Tests:** `a_table_of_empty_tables_can_be_recreated_and_dropped`.
- **Cost:** None.
