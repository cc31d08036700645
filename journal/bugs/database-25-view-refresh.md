# An omitted `REFRESH MATERIALIZED VIEW` was a match

- **Found by:** an independent tester (a model).
- **Symptom:** A candidate that did not refresh a view got 12 matches.
- **Cause:** The event trigger skipped the statement, and the rows of a concurrent refresh were discarded.
- **Fix:** The event trigger reports it, and it is compared as the write `database refresh VIEW`.
- **Cost:** A lane still does not undo a refresh.
- **Test:** `changes::reports_notifications_messages_and_refreshes_on_the_system_release`, and on the newest.
