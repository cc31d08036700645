# A placeholder in `x-amz-security-token` made each request inconclusive (RELAY-11)

- **Found by:** an independent tester (a model).
- **How it showed:** 12 of 12 requests of production's own version were `masking`.
- **Cause:** Only `authorization` and `x-api-key` counted as credentials.
- **Fix:** So do that header, `apikey`, `ocp-apim-subscription-key` and each name that ends in `api-key`.
- **Cost:** Without a control, their values are not compared. A secret in a query or body still needs an `ignore` rule.
- **Test:** `a_placeholder_for_a_providers_secret_is_compared_only_between_the_sides`, and `connectors/session_token_is_inconclusive.py`
