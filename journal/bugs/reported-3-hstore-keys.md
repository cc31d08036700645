# A tokenized `hstore` lost its keys (REPORTED-3)

**Found by** a public report.

**Symptom.** A lookup by key found nothing.

**Cause.** The whole value was tokenized as text.

**Fix.** It is masked as a JSON object is, so selectors reach its fields too.

**Tests.** `columns_get_the_same_tokens_as_traffic`.

**Cost.** Masking algorithm version 7. Keys that look like names of fields are stored.
