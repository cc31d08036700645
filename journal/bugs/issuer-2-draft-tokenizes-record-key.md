# A draft tokenized the ID in a path, and kept the table's key (ISSUER-2)

- **Found by:** an independent tester (a model).
- **How it showed:** With an unedited draft, both sides answered `/posts/149990`, `/orders/10009990` and `/categories/10149990` with 404,
  and the unchanged version failed the gate.
- **Cause:** The fix of ROUTE-3 took a number after `posts` for a `post_code`, knew only the lengths of the IDs in a table's first rows, and did not
  relate `categories` to `shop_category`.
- **Fix:** `post` is exempt, and nouns are compared by their stems. The sample has the range of each integer primary key, and a number in the range of
  its noun's table is an ID, except after a noun such as `codes`.
- **Rejected:** Accepting any number whose noun has a table. A table `gift_cards` would make the draft keep the cards' numbers again.
- **Cost:** One `min` and `max` query for each such table, with a timeout of 10 s. Secrets are kept if most of them are in the range of their table's key.
- **Still open:** As ROUTE-3's cost, the draft tokenizes an ID that is longer than the sampled ones after a noun such as `invitations`, and one of over
  7 digits whose table has another name. Keep it by hand.
- **Test:** `masking/draft_tokenizes_record_key.py`, and `a_draft_keeps_a_number_in_a_path_that_is_in_the_range_of_its_tables_key`
- **Second fix:** One key of 19 digits made the range contain all gift card numbers, and 30 of 30 were stored (FINAL-2,
  `tests/cases/masking/key_range_keeps_card_numbers.py`). A range wider than 2^32 no longer counts.
