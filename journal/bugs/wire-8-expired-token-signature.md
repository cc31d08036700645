# A regression for invalid signatures matched if the token had another defect (WIRE-8, FOLLOW-1)

- **Found by:** an independent tester (a model), and a review of the fix of M14 (a model).
- **How it showed:** A candidate answered 500 to an invalid signature. It matched in 12 of 12 requests whose tokens had
  also expired, and in 3 of 3 whose claims were refused too.
- **Cause:** An expired token always got a valid signature. For other tokens, the execution with a valid signature was
  the only one if the control refused it.
- **Fix:** With a control, such a request is executed with both signatures. `SignatureRank` prefers the round in which
  the control has production's status, and then the one in which the candidate differs. The concurrent replay uses only
  the likelier signature, for safe methods too.
- **Cost:** Every request that production refused with a token that the route has not accepted is executed again, twice
  in each round. That now includes expired tokens, and revoked ones with a safe method.
- **Not fixed:** Without a control, only the likelier signature is used.
- **Test:** `connectors/invalid_signature_regression_matches.py`, `connectors/invalid_signature_regression_of_write_matches.py`, and
  `an_expired_token_can_get_an_invalid_signature_until_its_route_has_accepted_it` in `crates/replay/src/credentials/jwt/tests.rs`.
