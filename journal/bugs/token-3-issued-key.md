# A key that a response issued was no longer mapped (TOKEN-3)

- **Found by:** an independent tester (a model).
- **How it showed:** 12 requests that sent an `x-new-api-key` back got 403 on both sides.
- **Cause:** The fix of RELAY-11 hid such headers in responses too.
- **Fix:** Its names apply only to calls.
- **Cost:** None.
- **Test:** `a_key_that_a_response_issues_is_compared_as_a_value`, and `verdicts/issued_key_fails_own_version.py`
