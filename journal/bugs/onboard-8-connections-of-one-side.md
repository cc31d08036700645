# The candidate had the control's database connections (ONBOARD-8)

**Found by** a tester (a model), on the operator's tools.

**Symptom.** Wagtail against itself had 1,920 connections of the candidate, and 4 of the control.

**Cause.** The counts come from PostgreSQL's log, which names no branch. Sides without a migration share a server, and the first to ask got all of its counts.

**Fix.** The report has one total, `both`, unless exactly one side has a migration. Counting by branch would need a log line from the extension for every connection.

**Test.** `operations/report_blames_candidate_for_connections.py`.

**Cost.** `database_connections` in `report --json` has the new key.
