# A table that a rename had replaced kept its old rows in a complete log (CHANGES-3)

- **Found by:** a tester (a model), on the operator's tools, as a lead.
- **Symptom:** After two tables had swapped their names, the change log counted as complete for up to 5 minutes, with the former rows.
- **Cause:** A rename has no row change, and later changes fit the former table. Only the periodic comparison noticed it.
- **Fix:** Once a second, before a batch is stored, the follower looks for a relation that has a followed table's name and another OID.
- **Tests:** `the_log_ends_without_a_schema_check_when_two_tables_swap_their_names`.
- **Cost:** One catalog query a second in production, with a lookup for each table.
- **Later fix:** Only a batch that follows such a query advances the time through which the log is complete. The query's interval is 1 ms for each table, and at most 1 s, so with up to 50 tables it
  precedes every batch. The test no longer waits before it reads. It costs up to 20 queries a second, and with 1,000 tables verdicts wait up to 1 s longer.
