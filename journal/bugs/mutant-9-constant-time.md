# A time or an ID that is not from the clock had the tolerance of a wait (MUTANT-9, MUTANT-17)

- **Found by:** a tester (a model), whose part was planted regressions and refactorings.
- **How it showed:** After a provider call of 30 ms, a period that ended at `00:00:00` in place of `23:59:59` matched. So did a 19-digit ID that a double had rounded, which was taken for nanoseconds.
- **Cause:** `is_tolerated_time` allowed the wait and one unit for every time.
- **Fix:** `Round::is_constant_time` makes the comparison exact if production's capture has the control's very text, and no reading of the clock explains that.
  The text then has digits below a millisecond, or is over 400 days old, or the sides waited equally long and no half second ended meanwhile.
- **Rejected:** Exactness wherever the control equals production. A reading in seconds or milliseconds usually does, so a correct candidate that reads the clock after its call would mismatch.
- **Remains:** A recent time in seconds can be wrong by one in the requests during which a half second ends, or if the sides wait for different times. So can a time that is only in a row or a message.
- **Cost:** No execution. A candidate that moves a reading across a wait, adds a fraction of a second and truncates the sum, can mismatch.
- **Test:** `a_time_that_is_not_from_the_clock_has_no_tolerance`, `equal_waits_explain_another_second_only_if_one_has_ended`, and `constant_time_off_by_one_matches.py` and `rounded_large_id_matches.py` in `tests/cases/comparison`.
  In `times.rs`, production had the control's reading to the microsecond, which no two clocks give. It now has other microseconds.
- **A bug in the first fix (RETEST-22),** found by another tester (a model): the clock less 730 days was taken for a constant, so a candidate that read the clock after its call mismatched in 4 of 12 requests.
  An old time now counts only if it is no multiple of 15 minutes away from the clock. Test: `a_time_matches_within_the_longer_duration_and_one_unit`, `derived_time_after_call_mismatches.py`
