# An unrelated read excused a wrong write (LEDGER-4, LEDGER-5)

- **Found by:** an independent tester (a model).
- **How it showed:** A job's payouts of a hundred times the amount passed the gate while `GET /menu` read a changed price
  (LEDGER-4). So did a wrong late write beside the reads that rebuilt a session after a failover (LEDGER-5).
- **Cause:** Any contender that took another path in the concurrent replay, or that was not compared, excused the effect.
- **Fix:** It must share a rare value with the effect, or its route must have that target. A write also excuses it if it is
  not compared or its sides differ.
- **Test:** `tests/cases/background/stale_read_excuses_wrong_job.py` and `tests/cases/failover/history_excuses_effect_at_failover.py`
