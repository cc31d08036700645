# A reference to the wrong new row matched if it had the control's number

- **Found by:** an independent tester (a model).
- **How it showed:** A candidate inserted two addresses in the other order and so swapped pickup and drop-off. Another
  returned an ID that no row had. 24 of 24 requests matched.
- **Cause:** A lane gives both sides the same sequence values, and equal values were never looked up in the key map.
- **Fix:** The map also records equal keys. In rows, an equal value deviates if it is a key of the control whose
  counterpart is another. When a request has such keys, its messages are walked in full, without the shortcuts for equal
  bytes.
- **Second fix:** The first exempted keys below six digits and unordered arrays. A short key from a sequence is now mapped
  within its request, and a round with other sequence values tells a reference from a number that is equal by chance.
  Unordered elements, calls, writes and object keys are paired after their keys are translated. That also ended false
  mismatches of a correct candidate that inserts in another order.
- **Cost:** A request whose short keys differ between the sides needs two rounds.
- **Test:** `an_equal_number_that_is_another_rows_key_is_a_wrong_reference` and
  `a_wrong_reference_is_found_with_keys_of_any_length_and_in_any_position` in `crates/diff/tests/comparison/rows.rs`.
