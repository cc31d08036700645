# A migration from serial to identity made every insert a mismatch

- **Found by:** an independent tester (a model).
- **Symptom:** The new sequence continued at `max(id)`, a billion below the control's.
- **Cause:** Sequences were moved to their own ranges only when the snapshot was built.
- **Fix:** After a migration, a column's sequence returns to its earlier position, unless its next value would repeat a
  stored one. Aligning sequences by column in each round would have hidden that mistake.
- **Cost:** One query for each such column.
- **Test:** `equal_inputs::a_replaced_sequence_returns_to_its_range_unless_it_would_repeat_a_key`.
