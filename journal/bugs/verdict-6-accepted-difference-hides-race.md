# An accepted difference turned off the concurrency test (VERDICT-6)

- **Found by:** an independent tester (a model).
- **How it showed:** With an accepted header, 0 of 60 races were counted.
- **Cause:** Only matches without any listed difference were counted.
- **Fix:** The fields that the rounds reproduced are left out, and the rest is counted.
- **Test:** `tests/cases/verdicts/accepted_header_hides_data_race.py`
