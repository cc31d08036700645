# A table that a rename had replaced kept its old rows in a complete log (CHANGES-3)

- **Found by:** a tester (a model), on the operator's tools, as a lead.
- **Symptom:** After two tables had swapped their names, the change log counted as complete for up to 5 minutes, with the former rows.
- **Cause:** A rename has no row change, and later changes fit the former table. Only the periodic comparison noticed it.
- **Fix:** Once a second, before a batch is stored, the follower looks for a relation that has a followed table's name and another OID.
- **Still true:** The log can count as complete for that second.
- **Tests:** `the_log_ends_without_a_schema_check_when_two_tables_swap_their_names`.
- **Cost:** One catalog query a second in production, with a lookup for each table.
