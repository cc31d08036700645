# A reference to the wrong new row matched if it had the control's number

- **Found by:** an independent tester (a model).
- **How it showed:** A candidate inserted two addresses in the other order and so swapped pickup and drop-off. Another
  returned an ID that no row had. 24 of 24 requests matched.
- **Cause:** A lane gives both sides the same sequence values, and equal values were never looked up in the key map.
- **Fix:** The map also records equal keys. In rows, an equal value deviates if it is a key of the control whose
  counterpart is another. When a request has such keys, its messages are walked in full, without the shortcuts for equal
  bytes.
- **Cost:** Keys below six digits are exempt, since they equal other numbers by chance, and so are unordered arrays.
- **Test:** `an_equal_number_that_is_another_rows_key_is_a_wrong_reference` in `crates/diff/tests/comparison/rows.rs`.
