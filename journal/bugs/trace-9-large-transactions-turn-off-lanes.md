# Two large transactions turned off every lane (TRACE-9)

- **Found by:** an independent tester (a model).
- **How it showed:** Two imports of 20 MB could not be undone. 40 of 40 later regressions on another route matched, and
  the gate passed.
- **Cause:** Each request failed two lanes, and after four failures the generation got none until it was replaced, by
  default a day later.
- **Fix:** A failure after a request was sent counts only against its route. The others block the generation for 60 s,
  and if lanes do not start, a verification is `sandbox_failed`.
- **Cost:** Where production's changes do not fit a side's schema, lanes start and fail once a minute.
- **Test:** `tests/cases/replay/large_transactions_turn_off_lanes.py`
