# `TRUNCATE ... RESTART IDENTITY` matched a plain `TRUNCATE` (SQL-22)

- **Found by:** a tester (a model), whose part was the database side of replay.
- **How it showed:** A candidate that also restarted the sequence matched in 3 of 3 requests.
- **Cause:** The parser discarded the flag `restart_seqs`.
- **Fix:** Each truncated table then has the write `database restart TABLE`.
- **Test:** `tests/cases/sql/restart_identity_matches.py`
