# Refusals were counted again after a failover (RECORD-17)

- **Found by:** an independent tester (a model).
- **How it showed:** 10 refused connections were reported as 20.
- **Cause:** A rebuilding request's refusals always reached the summary.
- **Fix:** In ae52d3d, whose message does not describe this change. The script reports 10 on that commit.
- **Test:** `tests/cases/failover/refusals_counted_again_after_failover.py`
