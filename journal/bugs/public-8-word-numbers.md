# The type `word` kept JSON numbers of any length (PUBLIC-8)

**Found by** a tester (a model), of masking and drafts.

**Symptom.** A PIN and a phone number in a `jsonb` setting were stored.

**Cause.** Only strings were tested against the type.

**Fix.** Numbers are tested too, in JSON and in numeric columns.

**Tests.** `public/word_type_keeps_json_numbers.py`, `the_type_word_tokenizes_a_long_json_number_as_it_does_its_text`.

**Cost.** Masking algorithm version 7.
