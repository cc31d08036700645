# A call's `X-Forwarded-User` and a token's `kid` were not compared (ROUTE-9)

- **Found by:** an independent tester (a model).
- **How it showed:** The candidate named another customer, or another key. 24 of 24 requests matched.
- **Cause:** Every `x-forwarded-` header counted as transport, and only a token's claims were hashed.
- **Fix:** The headers that name a user are compared. In a credential header, so are a token's `alg` and `kid`.
- **Cost:** Both sides need the same key ID in the sandbox.
- **Test:** `verdicts/forwarded_identity_of_call_is_not_compared.py`, and `a_forwarded_user_and_the_key_id_of_a_token_are_compared`
