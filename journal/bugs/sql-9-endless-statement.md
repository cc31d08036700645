# An endless statement outlived its service, and stalled the run (SQL-9)

- **Found by:** a tester (a model), of the database side of replay.
- **How it showed:** Each execution of one request left a backend that used a whole core. The run had not ended after
  230 s.
- **Cause:** The worker restarted the service, but PostgreSQL notices a closed connection only when it reads or writes.
  The backend kept its branch busy.
- **Fix:** A state server has `client_connection_check_interval = 1s`. So has a private database of PostgreSQL 14 or
  later, where the run had ended, but with 3 backends still busy.
- **Rejected:** Ending the busy backends after a restart: the new process may already have connections, and after a
  crash the worker cannot tell them from the old ones. Cancelling at each reset: that would fail a correct job's slow
  statement.
- **Cost:** A backend in use gets one signal a second. A statement whose client has disconnected can be aborted, where
  production's server may finish it.
- **Test:** `an_endless_statement_ends_with_its_connection` in `crates/branch/tests/branches/connections.rs`, and
  `tests/cases/sql/endless_statement_is_never_cancelled.py`.
