# A write of bytes that are not UTF-8 restarted its partition (SQL-18)

- **Found by:** a tester (a model), of the database side of replay.
- **How it showed:** In an `SQL_ASCII` database, 2 of 2 requests were dropped after 7 restarts.
- **Cause:** The extension converted each reported value to UTF-8, which raises an error for such bytes.
- **Fix:** It converts nothing in that encoding, and the worker escapes the bytes as it does for a private database.
- **What remains:** A patch with such a value has the escaped text.
- **Test:** `tests/cases/sql/latin1_write_restarts_partition.py`
