# A constant time that was 30 s late was a match (WORKLOAD-2)

- **Found by:** an independent tester (a model).
- **How it showed:** 12 of 12 matched in a tokenized field.
- **Cause:** The concurrent replay excused the value, and without lanes only matches with a derived value were executed
  again.
- **Fix:** Every match that has a tolerated time or a value taken as noise is now sampled: the first 32 of a route, and
  1%.
- **Cost:** Up to 32 further session replays for each route.
- **Test:** `tests/cases/comparison/shifted_constant_time_is_match.py`
