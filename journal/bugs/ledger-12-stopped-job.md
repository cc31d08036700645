# A candidate whose job never started passed the gate (LEDGER-12)

- **Found by:** an independent tester (a model).
- **How it showed:** Only the control's poller confirmed orders. All 60 requests matched, and no effect was reported.
- **Cause:** The poller's writes shared a row with a request in progress, and were taken for its race.
- **Fix:** No request explains a job's write if the other side has never had one of that kind.
- **Test:** `tests/cases/background/stopped_job_passes_gate.py`
