# Text that a type masked in the request was stored from its echo (PUBLIC-2)

**Found by** a tester (a model), of masking and drafts.

**Symptom.** An address in `slot` was a token in the request, and clear in the response, the call and the row.

**Cause.** Only the inputs of inbound routes got types.

**Fix.** Every kept field and text column gets the narrowest type that admits its samples. `time` and `uuid` are new, since `label` admits one name.

**Tests.** `public/draft_stores_echo_of_typed_input.py`, `a_draft_stores_no_planted_value_and_keeps_the_plain_ones`.

**Cost.** A draft is longer. A label with a space that the sample lacked is tokenized.
