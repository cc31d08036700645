# A draft kept a `uuid` column of session cookies (ADMIN-16)

- **Found by:** a tester (a model), whose part was the operator's tools.
- **Symptom:** The snapshot had 24 of 24 live cookies and bearer tokens, and each request got 401, since the draft tokenized them in requests.
- **Cause:** The values of a `uuid` column were not joined with any field's, and no cookie or header was looked up in an index.
- **Fix:** A draft searches unique `uuid` columns for up to 64 UUIDs of each cookie and header. It sends only their first half, so that no statement log gets a credential.
- **Test:** `masking/draft_keeps_uuid_of_cookie.py`, in which the rows of `clients` are beyond the sample.
- **Cost:** One more query for each unique `uuid` column.
- **Undone:** Joining all `uuid` columns by their values ([VERIFY-3](verify-3-uuid-key-of-log-column.md)).
- **Still true:** A text column is joined with a cookie or header only by its sampled rows, and a `uuid` column without a unique index not at all. `policy check` joins no `uuid` column.
