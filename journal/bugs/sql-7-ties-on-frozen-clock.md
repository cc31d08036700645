# Rows that a request ordered by their times were tied (SQL-7, ENGINE-18)

**Found by** two testers (models), of branches and of verdicts.

**Symptom.** A correct candidate with `ORDER BY created_at`, or with that column in a key, was a mismatch in every request.

**Cause.** The clocks stand still during a request. Only a 5xx status got a round in which the service's clock runs, and the database's stood still even then.

**Fix.** In such a round, each reading of the branch's clock advances it by 1 ms. A mismatch in which the candidate has written several rows of one table gets such a round too. If the difference
is gone there, and recurs on a frozen clock, the verdict is `clock`. The tolerance for times that a running clock needs must not be what removes it.

**Rejected.** Advancing the branch's clock in every execution. A candidate with one more transaction would then have other times than the control.

**Remaining.** The verdict is inconclusive, and no match.

**Tests.** `sql/frozen_database_clock_is_mismatch.py`, `engine/tie_on_frozen_service_clock_is_mismatch.py`.

**Cost.** One execution in real time for each of a route's first such mismatches, and then ever more rarely.
