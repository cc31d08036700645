# An extra row took production's key, and replaced that row (SQL-2)

- **Found by:** a tester (a model), of the database side of replay.
- **How it showed:** 20 of 20 correct reads were mismatches, also those of other sessions.
- **Cause:** A sequence returns production's keys first, so the candidate's first insert got that key. Only the paired
  row's key was translated. Keys were also translated by value, whatever their table.
- **Fix:** The extra row gets the key that the paired row vacates, in its own table and in the foreign keys that
  reference that. If a request was given keys of a concurrent one, and has accepted extra rows, it is executed again
  with only its own.
- **Test:** `tests/cases/sql/extra_row_replaces_production_row.py`, and
  `an_extra_row_that_precedes_the_paired_one_gets_the_key_which_that_one_vacates`
