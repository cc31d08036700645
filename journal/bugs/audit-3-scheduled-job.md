# A scheduled job's wrong write passed the gate (AUDIT-3)

- **Found by:** an independent tester (a model).
- **How it showed:** Every 7 s, the candidate's job deducted a hundred times the fee, in a table that a route also updates.
  The gate passed.
- **Cause:** The probe for jobs lasts 1.5 s, so the writes get contenders, and any contender that wrote to the table
  explained a difference in values.
- **Fix:** A contender does not explain it if its own update is among the paired transactions. **Partly open:** one that only
  inserts, or whose rows differ in its lane, still does. Requiring a shared row or value was rejected, because a lane's
  generated keys and chosen rows differ from the concurrent replay's.
- **Test:** `tests/cases/background/wrong_scheduled_job_passes_gate.py`
