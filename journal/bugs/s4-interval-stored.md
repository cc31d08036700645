# `interval` values were stored unchanged (S4)

- **Found by:** the list of promises, from the documents.
- **Symptom:** An age or a length of stay in an `interval` column was in the snapshot.
- **Cause:** The type had no token.
- **Fix:** In version 5 each unit is tokenized within its range, and written as the server writes it. A draft keeps an interval
  with a neutral name.
- **Cost:** A hand-written policy must keep an interval that the service computes with.
- **Test:** `columns::an_interval_is_written_as_the_server_would_and_stays_distinct` in `crates/masking/tests`.
