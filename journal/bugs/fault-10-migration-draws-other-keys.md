# A patch referred to the UUIDs of another worker's migration (FAULT-10)

- **Found by:** a tester (a model), of the whole system under faults.
- **How it showed:** After a restart, a correct candidate did not find the order that it had written.
- **Cause:** Each worker migrates for itself, and draws other random values.
- **Fix:** A UUID that the candidate writes to an added column is looked up among the added UUID columns of the tables
  that it has read. The difference is logged with that row's key, and other engines replace the value with their own.
  Random values of other types are not recognized.
- **Cost:** One statement for each such column when a request writes a UUID that the engine has not found before, and
  one for each batch that another engine imports.
- **Test:** `tests/cases/faults/restart_redraws_migrated_keys.py`.
