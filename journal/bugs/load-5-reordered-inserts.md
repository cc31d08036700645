# Another order of inserts was a mismatch above 16 rows (LOAD-5)

- **Found by:** a tester (a model), on large inputs.
- **Symptom:** With 17 parents, their children were paired with those of other parents.
- **Cause:** Above 256 combinations, rows are paired by hashes, and a foreign key was hashed before it was mapped.
- **Fix:** The reference's foreign keys are mapped first, by the table that has the most of their values.
- **Cost:** None.
- **Test:** `load/reordered_inserts_mismatch_above_16_rows.py`.
