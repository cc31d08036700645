# `--mismatches-of` reported an unfixed difference as gone (RUNBOOK-9)

- **Found by:** a tester (a model), whose part was the operator's tools.
- **How it showed:** A staff session's mismatch depended on a value that customers' sessions had written to an added column. The
  replay omitted those, and matched.
- **Cause:** The selection had only the sessions with a mismatch.
- **Fix:** It also has each session that left a shared difference in the earlier run. Nothing records who has read a Redis key, so
  a run with Redis replays every session. Reporting such differences as unconfirmed would have been cheaper, but could never
  confirm a fix.
- **Test:** `tests/cases/runbook/mismatches_of_reports_unfixed_bug_as_gone.py`. No test covers Redis.
- **Cost:** Each partition reads the earlier run's attachments, and more sessions are replayed.
