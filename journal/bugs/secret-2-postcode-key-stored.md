# A postcode was stored as a key (SECRET-2)

- **Found by:** an independent tester (a model), as a lead.
- **How it showed:** `shadowtee mask` kept the keys `SW1A1AA` and `1012AB`. Even with `known_keys`, it kept `K1A0B1`, `D02X285` and
  the `90210` of `{"orders_by_postcode":{"90210":1}}`.
- **Cause:** Without its space, a postcode is too short to count as random, and a number of up to 6 digits counts as an index or an ID.
- **Fix:** In masking version 6, a key is data if it has the format of a British, Canadian, Dutch or Irish postcode. So is one with a
  digit, other than a number of up to 3 digits, in an object that is named after postcodes. A draft neither lists nor keeps such a key.
  No token changes, and a stored policy of version 5 masks as before.
- **Cost:** The new version needs `apply` and a new snapshot. A field such as `1024MB` must be named in the policy.
- **Still open:** Any other postcode, such as `90210`, in an object with another name. Nothing tells it from an ID, whose token would no
  longer join its kept column. `tokenize_keys` hides it.
- **Test:** `names::a_key_that_is_a_postcode_is_tokenized` in `crates/masking/tests`, and
  `drafts::a_draft_neither_names_nor_keeps_a_key_that_is_a_postcode` in `crates/shadowtee/tests/masking`.
