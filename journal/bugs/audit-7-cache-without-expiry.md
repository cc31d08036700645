# A cache that never expires matched (AUDIT-7)

- **Found by:** an independent tester (a model).
- **How it showed:** Staff raised prices by SQL. A candidate that caches them for ever matched in 30 of 30 checkouts.
- **Cause:** A deviation that a restart clears was taken for a cache that the lane itself has outdated, if the sides were
  equal in the concurrent replay.
- **Fix:** That holds only if they also had production's calls there. Otherwise the concurrent replay never saw the change,
  and the verdict is `not_reproduced`. **Partly open:** an outdated value that only a response or a row shows still matches.
- **Cost:** A correct cache can fail the gate if it decides a call, and a request of another partition refreshes it.
- **Test:** `tests/cases/replay/cache_without_expiry_is_match.py`
