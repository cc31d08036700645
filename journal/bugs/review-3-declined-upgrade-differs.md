# A call with a declined `Upgrade` offer was a difference (REVIEW-3)

- **Found by:** an independent tester (a model).
- **How it showed:** After the fix of CONNECT-3, 20 of 20 requests of production's own version were inconclusive, and
  mismatches without a control.
- **Cause:** The recorder saves no `Upgrade` field, and the interceptor kept it.
- **Fix:** `upgrade` is skipped as a transport header, as for CONNECT-18.
- **Test:** `tests/cases/connectors/declined_upgrade_is_a_call_difference.py`
