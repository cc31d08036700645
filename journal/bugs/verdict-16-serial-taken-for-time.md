# A shadow serial was taken for a Unix time (VERDICT-16)

- **Found by:** an independent tester (a model).
- **How it showed:** With 62 sequences and no lanes, two swapped references matched.
- **Cause:** The concurrent replay excused the value, and without lanes only matches with a derived value were executed
  again.
- **Fix:** Every match that has a tolerated time or a value taken as noise is now sampled: the first 32 of a route, and
  1%.
- **Cost:** Up to 32 further session replays for each route.
- **Test:** `tests/cases/verdicts/shadow_serial_taken_for_unix_time.py`
