# A number that was wrong by one was taken for a duration (DURATION-2)

- **Found by:** A developer (a model), in a run of all extended scripts.
- **How it showed:** `replay/whole_path_check.py` had up to 23 matches among 26 requests whose late row had 11 points instead of 10, in 5 of 8 runs under load.
- **Cause:** Under load, the provider's call took about 20 ms, so it got a delay. The sides' virtual latencies then differed by 1 ms in some rounds, as in 20 against 21 ms.
  Three such rounds of seven made the field a duration in milliseconds, for every route.
- **Wrong guesses:** A lost timer after a failover, and a late write that was taken for a job's. That each first wrong match had exactly six rounds pointed to `learn_durations`,
  and a build that printed its samples confirmed that.
- **Fix:** A constant is a duration only if the virtual latencies differ by at least 10 ms, as was already required of real ones.
- **Rejected:** Requiring every round to fit. The same pair of processes can keep its phase, so chance remains.
- **Cost:** A reported duration that never varies in the control, and changes by less than 10 ms, needs a `generated` rule.
- **Test:** `a_constant_that_changes_as_the_rounding_of_timers_does_is_no_duration`
