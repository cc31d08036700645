# A random shard of a Redis counter fails production's own version (CALLER-15)

- **Found by:** a tester (a model), of clients and connectors.
- **How it showed:** With `INCR` of one of four random keys, 7 and 2 of 20 requests were `not_reproduced` in two runs.
- **Cause:** Inferred: each side keeps its own earlier draws, so the shards' values differ between the sides.
- **Fix:** None was attempted, for lack of time.
- **Test:** `tests/cases/clients/sharded_counter_fails_own_version.py`, an expected failure.
