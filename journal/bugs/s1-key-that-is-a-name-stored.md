# A key that is a person's name was stored (S1)

- **Found by:** the list of promises, from the documents.
- **Symptom:** `{"likes":{"margaret":1}}` kept its key unless the section had `known_keys`.
- **Cause:** Every plain identifier counted as the name of a field.
- **Fix:** In version 5, a JSON key without a common word must be in an English dictionary that lacks proper names (SCOWL), or be
  named by the policy. Of the first names in Faker's lists, that dictionary and the rule for short words pass 96 of 690 (US), 44
  of 364 (UK) and 94 of 1,809 (Germany); of the surnames, 24%, 29% and 4%. A body with a key `query` took another path, which a
  check of the test scripts' keys showed. A leading word for a person, as in `user_margaret`, does not count as common.
- **Rejected:** Treating every section as if it had `known_keys` renames most fields of a hand-written policy. Requiring every
  word to be in the dictionary tokenized 183 of 1,707 names in Stripe's Python types, mostly brands. By reasoning, tokenizing
  the siblings of a tokenized key gives one key two spellings, so a request's key would no longer find that of a JSON column.
- **Cost:** A policy without `known_keys` must name its fields in other languages. The binary grows by 450 kB.
- **Still open:** Names that are English words or have 3 letters, and keys with another common word, as `margaret_total` has. Only
  `known_keys` or `tokenize_keys` hides those.
- **Test:** `names::a_key_that_is_one_name_is_tokenized_without_known_keys` in `crates/masking/tests`.
