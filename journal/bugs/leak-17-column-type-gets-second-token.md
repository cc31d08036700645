# A value in `hstore` or `macaddr` had a second token (LEAK-17)

- **Found by:** an independent tester (a model).
- **Symptom:** An email address, a phone number and a MAC address from a request did not find their row.
- **Cause:** These types and `ltree` were tokenized by word, not by span.
- **Fix:** Version 5 masks them as text.
- **Cost:** None.
- **Test:** `columns::columns_get_the_same_tokens_as_traffic` in `crates/masking/tests`.
  `masking/column_type_gets_second_token.py`.
