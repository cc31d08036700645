# A scheduled job's wrong write passes the gate (AUDIT-3)

- **Found by:** an independent tester (a model).
- **How it showed:** Every 7 s, the candidate's job deducted a hundred times the fee, in a table that a route also
  updates. The gate passed.
- **Cause:** The probe for jobs lasts 1.5 s, so the writes get contenders, and any contender that writes to the table
  explains a difference in values.
- **Fix:** None. Requiring a shared row or value would fail correct candidates, because a lane's generated keys and
  chosen rows differ from the concurrent replay's. That was reasoned, not tried.
- **Test:** the expected failure `tests/cases/core/wrong_scheduled_job_passes_gate.py`
