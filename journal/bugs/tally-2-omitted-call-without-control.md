# Without a control, an omitted charge matched if its recording was dropped (TALLY-2)

- **Found by:** an independent tester (a model).
- **How it showed:** The recorder's agent was down for 20 charges. The candidate omitted them, all 20 matched, and the gate passed.
- **Cause:** A dropped call leaves no gap, and only a side that makes the call shows it.
- **Fix:** Dropped calls beyond the `incomplete_recording` verdicts count against `min_compared_ratio`. **Partly open:** the requests
  still match, and up to 10% pass the gate. See TALLY-1.
- **Test:** `without_a_control_the_incomplete_recordings_must_correspond_to_dropped_calls`, and the expected failure `tests/cases/verdicts/dropped_call_without_control.py`
