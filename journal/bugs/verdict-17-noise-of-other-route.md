# One route's random column excused another route's wrong value (VERDICT-17, USER-18)

- **Found by:** an independent tester (a model).
- **How it showed:** Without lanes, 12 of 12 wrong references matched.
- **Cause:** The concurrent replay excused the value, and without lanes only matches with a derived value were executed
  again.
- **Fix:** Every match that has a tolerated time or a value taken as noise is now sampled: the first 32 of a route, and
  1%.
- **Cost:** Up to 32 further session replays for each route.
- **Test:** `tests/cases/verdicts/random_column_of_other_route_hides_wrong_reference.py`
