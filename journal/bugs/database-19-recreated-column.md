# A column that was dropped and added again kept its values

- **Found by:** an independent tester (a model).
- **Symptom:** Later generations had the old values of the column.
- **Cause:** Neither the dump nor the file node changes.
- **Fix:** The definition digest includes the number of each column.
- **Cost:** None.
- **Test:** `divergence::a_generation_has_the_values_of_a_bulk_reload_and_of_a_recreated_column`.
