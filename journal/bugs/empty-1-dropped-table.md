# Dropping a table of `empty_tables` stopped all generations (EMPTY-1)

- **Found by:** a review (a model), from the code.
- **Symptom:** Every read of production's schema failed until the setting was corrected.
- **Cause:** A pattern without a table was an error everywhere.
- **Fix:** A running follower accepts it. A resumed one accepts a pattern that matches a table which it has had. `doctor` warns of it.
- **Tests:** `a_table_of_empty_tables_can_be_recreated_and_dropped`.
- **Cost:** None.
- **Later fix:** The store records the OIDs that each pattern last matched. A load or a copy accepts a pattern whose tables are all gone, and still refuses a misspelled one and a renamed table.
- **Still true:** A host that has never seen the table refuses the pattern, which it cannot tell from a misspelled one.
