# Rows that were reloaded after a truncation were missing

- **Found by:** an independent tester (a model).
- **Symptom:** After `TRUNCATE; SET UNLOGGED; INSERT; SET LOGGED`, every later generation had an empty table. A
  conversion after a truncation left the old values.
- **Cause:** Any truncation since the last schema check excused a changed file node. The catalog cannot tell a
  truncation from a rewrite in the same transaction.
- **Fix:** The stream now includes the rows that a rewrite stores. They fill the table after an unlogged load, and
  otherwise are duplicate keys, on which the follower diverges. The digest covers conversions of key columns and of
  tables without a key.
- **Cost:** Production also sends the rows of each `REFRESH MATERIALIZED VIEW`, which the follower ignores. Not covered:
  a table without a key that is truncated, gets logged rows, and is set unlogged and logged again between two checks has
  those rows twice.
- **Test:** `divergence::a_generation_has_the_values_of_a_bulk_reload_and_of_a_recreated_column`.
