# The jitter of other requests' large values excused a wrong small one (MUTANT-8)

- **Found by:** a tester (a model), whose part was planted regressions and refactorings.
- **How it showed:** A time to live of 600 s in place of 60 s matched on a route that caches other values for a day, each with a jitter of 10%.
- **Cause:** A field had one greatest distance for all of its route's requests.
- **Fix:** If the control's values for one request were always within a ratio of 1.5, the candidate's must also be within a ratio of 3 of the control's.
- **Rejected:** The greatest measured ratio as a second bound. A correct value exceeds the greatest of n samples once in n times, and each time costs rounds. Not measured.
- **Remains:** A value that is wrong by less than 3 times is still excused by larger ones, and so is any in a field with full jitter.
- **Test:** `the_jitter_of_a_large_number_does_not_excuse_a_wrong_small_one`, `tests/cases/comparison/wrong_jittered_value_matches.py`
