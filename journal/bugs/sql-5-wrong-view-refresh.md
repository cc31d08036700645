# A refresh that left a view outdated or unreadable matched (SQL-5)

- **Found by:** a tester (a model), whose part was the database side of replay.
- **How it showed:** A refresh before the write, and one `WITH NO DATA`, matched in 20 of 20 requests.
- **Cause:** A refresh was reported with only the view's name.
- **Fix:** Its payload is a checksum of the view's rows in any order, or `unpopulated`.
- **Test:** `tests/cases/sql/wrong_view_refresh_matches.py`
- **Cost:** One scan of the view for each refresh.
