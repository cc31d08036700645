# A deleted row stays in the files of later generations (ADMIN-24, open)

- **Found by:** a tester (a model), whose part was the operator's tools.
- **Symptom:** `scan --values` finds a kept value in a generation that was cut after production had deleted its row.
- **Cause:** A generation is an online backup of the follower. Its vacuum frees a dead tuple's space, and does not overwrite it.
- **Not fixed:** `VACUUM FULL` would rewrite every table at each cut, and the WAL and the statistics can have the value too. Neither was tried. `method = "copy"` has no such rows.
- **Test:** `operations/deleted_row_stays_in_later_generations.py`, which is expected to fail.
