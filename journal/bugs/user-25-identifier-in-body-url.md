# A generated ID in a URL inside a request body was not rewritten (USER-25)

- **Found by:** an independent tester (a model).
- **How it showed:** A client posted the URL of its new basket. 6 of 6 requests of production's own version were
  inconclusive.
- **Cause:** Inferred: a bare `id` was learned under the route's last segment, and the same value in the URL was
  skipped.
- **Fix:** In ae52d3d, whose message does not describe this change. The script has 6 matches on that commit.
- **Test:** `tests/cases/comparison/identifier_in_a_body_url_is_not_rewritten.py`
