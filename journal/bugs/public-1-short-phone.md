# A phone number of one digit put the snapshot node in a crash loop (PUBLIC-1)

**Found by** a tester (a model), of masking and drafts.

**Symptom.** After one user saved the phone number `5`, no request got a verdict, even once the row was deleted.

**Cause.** The type `phone` passed any digits to the tokenizer, which sliced a calling code of 3 digits from them.

**Fix.** The slice is bounded in every version. In version 7, fewer than 7 digits have the token of an integer, as in a field without the type.

**Rejected.** Catching the panic for each value. It would have redacted values silently, and hidden the next such bug from the property tests.

**Tests.** `public/short_phone_crashes_snapshot_node.py`, and the property tests `any_text_is_masked` and `any_number_stays_a_number`, which cover each type and action.

**Cost.** Masking algorithm version 7.
