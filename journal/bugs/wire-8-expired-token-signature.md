# A 500 for an invalid signature matches if the token has also expired

- **Found by:** an independent tester (a model).
- **How it showed:** 12 of 12 such requests matched, and the gate passed.
- **Cause:** An expired token always gets a valid signature.
- **Fix:** None has been tried.
- **Test:** `connectors/invalid_signature_regression_matches.py` is expected to fail.
