# A repeated session had the rows of its old requests twice (REPEAT-1)

- **Found by:** not recorded. It was on the list of open bugs.
- **How it showed:** Once one session had needed its repetition's own rows, another session's correct candidate counted
  4 items where the control remembered 2, which was a mismatch.
- **Cause:** A request older than 15 s is repeated on rows that have production's version of its writes. A service that
  remembers its keys needs the repetition's version, and the session then had both.
- **Fix:** The session looks up production's version of each inserted row and deletes it, and takes back what the
  repetition has added to a number. A repeated append to a text, and a row that only the candidate inserts, stay doubled
  in such a session.
- **Cost:** One or two statements for each table of each such repeated request.
- **Test:** `tests/cases/failover/repeated_session_needs_own_row.py`, with a third session.
