# JSON's `null` matched SQL's NULL

- **Found by:** an independent tester (a model).
- **How it showed:** A candidate wrote `'null'::jsonb` where the control wrote NULL, and 12 of 12 requests matched. Also
  found as DATABASE-21.
- **Cause:** Both were decoded to the same value.
- **Fix:** A JSON column whose whole value is `null` is shown as `(JSON null)`.
- **Cost:** None.
- **Test:** `json_null_is_not_sql_null` in `crates/diff/tests/comparison/rows.rs`.
