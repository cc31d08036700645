# A `ZREM` that removed nothing matched (PROTOCOL-3)

- **Found by:** a tester (a model), whose part was clients and connectors.
- **How it showed:** The candidate formatted a JSON member without spaces, so its reminder stayed. All 12 requests matched.
- **Cause:** An attempted removal is listed as a real one is, and a sorted set's members were decoded as JSON, although Redis
  identifies them by their bytes.
- **Fix:** The members of a sorted set are compared verbatim, also when they are added, and so is an element that `LREM` does
  not find.
- **Test:** `tests/cases/protocols/redis_failed_zrem_matches.py`
