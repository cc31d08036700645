# One shuffled list made a whole page unordered (USER-24)

- **Found by:** an independent tester (a model).
- **How it showed:** A receipt with shuffled suggestions matched with its tip and total exchanged.
- **Cause:** A page was one flat array.
- **Fix:** `body/html.rs` nests what lies between a start tag and its end tag, without knowing any tag, since masking
  replaces their names. An order belongs to the last four enclosing elements and their first classes. The fields of tags
  and texts keep their names, so rules still apply.
- **Cost:** An acceptance of `body[]` as `reordered` no longer covers a nested list.
- **Test:** `a_shuffled_list_leaves_the_rest_of_its_page_in_order` in `crates/diff/tests/comparison/responses.rs`, and
  `tests/cases/comparison/shuffled_list_makes_whole_page_unordered.py`
