# Equivalent escapes and statements were mismatches (VALUE-5)

- **Found by:** an independent tester (a model).
- **How it showed:** `&#x27;` for `&#39;`, `%2F` for `%2f`, and `DELETE` with `INSERT` for `UPDATE` in a table without a
  key.
- **Cause:** Texts were compared as written. Without a key, nothing joined the deleted row to the inserted one.
- **Fix:** `escape.rs` compares the decoded parts between unescaped delimiters, so a missing escape is still a
  difference. Where the sides have different numbers of updates of a table without a key, each counts as a delete and an
  insert.
  Where the rest differs too, as by a random value, the candidate's text gets the control's spelling of each character, if
  that leaves its meaning unchanged.
- **Test:** `an_equivalent_escape_beside_a_random_value_matches` and
  `the_spelling_of_an_escape_is_no_difference_but_its_absence_can_be` in
  `crates/diff/tests/comparison/responses.rs`, and `an_update_equals_a_delete_and_an_insert_in_a_table_without_a_key` in
  `rows.rs`
