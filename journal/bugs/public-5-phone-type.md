# A draft gave the types `phone` and `id` to only one end of a lookup (PUBLIC-5, PUBLIC-19)

**Found by** a tester (a model), of masking and drafts.

**Symptom.** One phone number had two tokens. A card-like ID was kept in a primary key, and tokenized in its foreign key.

**Cause.** Each field was typed by its own sampled values.

**Fix.** Both types spread over foreign keys, IDs' names and confirmed joins. A personal field with numbers of the same length and calling code is a `phone` too.

**Tests.** `public/drafted_phone_type_breaks_lookup.py`, `a_draft_masks_a_foreign_key_as_the_long_key_that_it_references`.

**Cost.** None.
