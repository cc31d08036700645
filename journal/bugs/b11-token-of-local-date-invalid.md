# The token of `21/03/1985` was no date (B11)

- **Found by:** the list of promises, from the documents.
- **Symptom:** A service that parsed the date refused the masked request.
- **Cause:** Only ISO dates were spans. Others were three integers.
- **Fix:** Version 5 gives a day one token in every notation. Days above 12 are permuted among themselves, and `03/04` and `04/03`
  get mirrored tokens, so the order of day and month does not matter.
- **Cost:** Every date has a new token, which shows whether the day is above 12. A local date now keeps its year.
- **Still open:** IDs that are taken for cards can collide, since a card's token must not be reversible. Packed Protocol Buffers
  fields without descriptors, and checksums, can still be invalid.
- **Test:** `tokens::a_date_has_one_token_in_every_notation_and_is_never_its_own` in `crates/masking/tests`.
