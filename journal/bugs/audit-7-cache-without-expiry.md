# A cache that never expires matched (AUDIT-7)

- **Found by:** an independent tester (a model).
- **How it showed:** Staff raised prices by SQL. A candidate that caches them for ever matched in 30 of 30 checkouts.
- **Cause:** A deviation that a restart clears was taken for a cache that the lane itself has outdated, if the sides were
  equal in the concurrent replay.
- **Fix:** That holds only if they also had production's calls there. Otherwise the concurrent replay never saw the change,
  and the verdict is `not_reproduced`. **Partly open:** an outdated value that only a response or a row shows still matches.
- **Cost:** A correct cache can fail the gate if it decides a call, and a request of another partition refreshes it.
- **Test:** `tests/cases/replay/cache_without_expiry_is_match.py`
- **On the branch engine:** The first execution's difference stands, so the 10 outdated responses of `outdated_cache_in_response_matches.py` are `not_reproduced` and fail the gate.
  That script's result had depended on the number of partitions, not on timing: with 6, no product was bought twice in one partition, so no process had an outdated value. It now buys each in one session.
