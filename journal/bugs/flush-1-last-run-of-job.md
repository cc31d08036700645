# A job's last run before the end of a replay was reported (FLUSH-1)

- **Found by:** a case script.
- **How it showed:** Production's own version failed the gate once, at a load average above 200, with one `unowned_write` of
  a periodic job.
- **Cause:** Inferred: the partition ended between the two sides' runs of the job, and reported the first at once.
- **Fix:** It waits up to 2 s for the counterpart of an unexplained effect, and reports nothing that is new in that time.
- **Second fix:** The script failed once more under load. Inferred: one side had started over `call_window` later. A removal of
  nothing now waits 15 s for the other side's first (`a_removal_of_nothing_waits_for_a_side_that_started_later`).
- **Test:** `an_effect_after_the_last_verdict_is_only_a_counterpart`, and
  `tests/cases/background/background_no_op_removal_fails_gate.py`
