# Without a control, a second charge passed the gate (TALLY-1)

- **Found by:** an independent tester (a model).
- **How it showed:** 6 of 100 checkouts with a second charge or a refund were `incomplete_recording`, although no call had been dropped.
- **Cause:** Every call without a recording was taken for a dropped one.
- **Fix:** The gate fails if more requests are `incomplete_recording` than calls were dropped. **Partly open:** the verdicts stay
  inconclusive, and unrelated drops hide as many extra calls. That needs the parent of each dropped call, which a tee only counts.
- **Cost:** Without a control, a correct candidate can fail the gate for a cold cache, after a provider's reset, or if one dropped call spoils several requests of its session.
- **Second fix:** It ignored `optional_routes` (WINDOW-3, `tests/cases/replay/cold_cache_fails_gate_without_control.py`).
  An extra call on an optional route now passes again (FINAL-3, the expected failure `tests/cases/verdicts/optional_route_hides_extra_refund.py`).
- **Test:** `tests/cases/verdicts/extra_call_passes_gate_without_control.py`, `without_a_control_the_incomplete_recordings_must_correspond_to_dropped_calls`
