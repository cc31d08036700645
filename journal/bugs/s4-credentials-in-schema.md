# Credentials in the schema's text were stored (S4, in part)

- **Found by:** an independent tester (a model), from the code.
- **Symptom:** An API key or a JWT in a function, a trigger or a default was in every snapshot.
- **Cause:** The schema was restored as `pg_dump` wrote it.
- **Fix:** The relay gives each long word of the schema's literals to the detectors. Giving them whole literals was
  rejected: they take `password = $1` in dynamic SQL for a secret, and a partition bound for a card.
- **Second fix:** Email addresses are given to the detectors too, except the names of roles. Even a kept column has their tokens, so a
  check against one holds (`an_email_address_in_the_schema_has_the_token_of_the_rows_unless_it_names_a_role`).
- **Not covered:** Names, numbers and passwords. The control would write a token where a candidate whose migration
  repeats the literal writes the value, and a check of a kept column would refuse its rows.
  `a_literal_in_the_schema_is_masked` is expected to fail.
- **Cost:** A migration that creates such a function again has the real key or address, which is a difference if the function writes
  it.
- **Test:** `schemas::a_credential_in_the_schema_is_masked_and_the_code_around_it_is_not`.
