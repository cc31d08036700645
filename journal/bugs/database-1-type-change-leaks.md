# A column's type change let its values through unmasked

- **Found by:** an independent tester (a model).
- **Symptom:** Text that production wrote to a column that had been, or later became, an integer was in the node's log,
  the change log and the follower's WAL.
- **Cause:** A change was checked against the names of the expected columns, not their types, so text went through the
  masker of another type.
- **Fix:** The name and type of every old and new field must equal the expected column's. Otherwise the follower
  diverges before it masks the row. A resumed follower checks the schema at once.
- **Cost:** None.
- **Test:** `divergence::a_value_is_never_masked_as_another_type_than_it_was_written_with`.
