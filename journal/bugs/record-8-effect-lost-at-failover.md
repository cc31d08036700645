# A failover lost an uncompared effect (RECORD-8)

- **Found by:** an independent tester (a model).
- **How it showed:** The worker was killed after a request's verdict, and before its late delete was reported. The gate
  passed.
- **Cause:** An effect reached the summary up to `call_window` after the cursor had passed its request.
- **Fix:** The cursor stays before every request that was open at an unpaired effect, until the effect is paired,
  explained or reported.
- **Cost:** Verdicts appear up to one `call_window` later while there are unpaired effects.
- **Test:** `the_cursor_waits_until_an_unpaired_effect_is_reported` in `crates/replay/src/concurrent/pool.rs`, and
  `tests/cases/failover/uncompared_effect_lost_at_failover.py`
