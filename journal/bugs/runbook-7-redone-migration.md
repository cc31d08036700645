# A migration that was rolled back and applied again kept its first values (RUNBOOK-7)

- **Found by:** a tester (a model), on the operator's tools.
- **Symptom:** Every later generation had the discount 30 where production had 0.
- **Cause:** The catalog is newer than the stream, and fields are matched by name.
- **Fix:** A dropped column keeps its number. So a new column whose number leaves a gap after the columns that the follower has seen makes it diverge. The
  column's `xmin` was rejected as evidence, since `SET NOT NULL` after a backfill changes it.
- **Still true:** A table that is created, filled, dropped and created again within one transaction is not noticed.
- **Tests:** `runbook/redone_migration_keeps_old_values.py`, `a_generation_has_no_value_of_an_unseen_column_under_a_later_ones_name`.
- **Cost:** One needless reload if the unseen column had another name and no write, or if an earlier release's follower gains a column in a table whose last
  column was dropped. Both hold only until the next schema check ([FOLLOW-3](follow-3-rolled-back-column.md)).
- **Second attempt:** The stream of "create, insert, drop, create" equals that of "create, insert", and the catalogs differ only in OIDs and command IDs, which other statements also consume. Only production's rows differ.
  Comparing row counts at the next cut would reload for every new table that is seeded and busy, which is far more common.
  `a_table_that_one_transaction_creates_twice_has_the_second_ones_rows` is expected to fail.
