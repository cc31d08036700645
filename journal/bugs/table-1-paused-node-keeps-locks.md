# A paused snapshot node kept its locks in production (TABLE-1, TABLE-2, CLIENT-1)

- **Found by:** an independent tester (a model), from the code. Another showed CLIENT-1.
- **Symptom:** A migration waited for as long as the node was paused (TABLE-1), or until a `COPY` ended if PgBouncer had
  `application_name_add_host` (CLIENT-1). A session that was ended just after its `COMMIT` failed the snapshot (TABLE-2).
- **Cause:** The node itself polled for conflicts, by the exact application name, and repeated a read only if it had counted
  a conflict during that read.
- **Fix:** The monitor is a PL/pgSQL loop in production, which runs for as long as a reader is in a transaction, and
  compares the first word of the name. A read is repeated whenever its session has ended.
- **Cost:** The role needs `USAGE` on `plpgsql`. The monitor's connection stays for up to 0.5 s after a read.
- **Test:** `production_conflicts::a_node_that_stops_responding_yields_its_locks`,
  `poolers::a_read_yields_its_locks_through_a_pooler_that_extends_its_application_name`. For TABLE-2, a proxy closes the
  session in `a_session_that_ends_at_the_commit_of_a_copy_does_not_fail_the_next_copy`.
