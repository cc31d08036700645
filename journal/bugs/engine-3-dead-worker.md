# A dead outbox worker passed the gate (ENGINE-3)

- **Found by:** a tester (a model), whose part was verdicts and the gate.
- **How it showed:** A candidate's poller thread ended with an exception and sent nothing more. Every request matched.
- **Cause:** Spare pairs still had that thread, so no repetition showed the difference, and `remove_unrepeated_effects` took it
  for chance.
- **Fix:** Each pair counts the executions in which only its control has run a known job (`stopped_jobs.rs`). [The
  design](../stopped-jobs.md) has the options. A job that stops within a run's last two executions that have work for it is still
  missed.
- **Test:** `tests/cases/engine/dead_queue_worker_passes_gate.py`
- **Cost:** One hash for each effect. A third absence in a row costs up to 24 windows on both sides, and a stopped job three
  executions, once.
