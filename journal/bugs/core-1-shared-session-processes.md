# Session replays counted shared processes as restarts (CORE-1)

- **Found by:** an independent tester (a model).
- **How it showed:** A correct candidate with a cache got 26 mismatches in 30.
- **Cause:** A further pass reused sandboxes that had served other sessions, whose rows were undone.
- **Fix:** Every further pass starts new sandboxes.
- **Cost:** Four sandbox starts for each further pass.
- **Test:** `a_cache_that_only_undone_rows_have_outdated_matches` in `crates/diff/tests/comparison/clean_rounds.rs`, and
  `tests/cases/replay/other_sessions_cache_is_mismatch.py`
