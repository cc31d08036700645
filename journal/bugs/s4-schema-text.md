# Literals in the schema are stored unmasked (open)

- **Found by:** the promise check.
- **Symptom:** A personal value or a secret in a function body, default, constraint or partition bound is in every
  snapshot.
- **Cause:** The schema is restored from `pg_dump` as it is.
- **Fix:** None. No policy says which literal of a function is sensitive, and masking all of them would break every
  function. Masking the literals of a tokenized column's defaults and constraints needs an SQL parser, and was not
  attempted.
- **Cost:** None.
- **Test:** `schemas::a_literal_in_the_schema_is_masked`, which is expected to fail.
