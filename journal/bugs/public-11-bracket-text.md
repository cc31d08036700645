# A note of 300 brackets stopped every snapshot (PUBLIC-11)

**Found by** a tester (a model), of masking and drafts.

**Symptom.** The change log ended, and each later snapshot failed on the same row. An XML value with an entity declaration did the same.

**Cause.** Text that starts with `[` is tried as JSON, and was masked as text only after a syntax error. A capture can be dropped at a limit, but a row cannot.

**Fix.** Text that is too deep for JSON is tokenized as text, in captures too. A column or Redis value that still exceeds a limit has each word tokenized. A JSON or XML value then becomes a document with one text, and a point without a grid is redacted.

**Tests.** `public/bracket_text_stops_snapshots.py`, `a_stored_value_beyond_a_limit_is_tokenized`, `a_text_of_many_brackets_has_one_token_in_a_body_and_a_column`.

**Cost.** Such a document loses its structure, so a request that reads it can be inconclusive.
