# A webhook's signature was compared as text (MUTANT-1)

- **Found by:** a tester (a model), whose part was planted regressions and refactorings.
- **How it showed:** A candidate that sent compact JSON and signed the former bytes matched, although the receiver refused each call. The one that signed the bytes which it sent mismatched.
- **Cause:** Bodies are compared after decoding, and the signature covers their bytes.
- **Fix:** The worker verifies an HMAC of the body with the values of the side's `environment`. Where the control's is valid, the sides are compared by the key that verifies theirs.
- **Rejected:** Blaming every equal signature over different bytes. A signature may cover only a time, the URL or a canonical form.
- **Remains:** Signed content other than `BODY` and `TIME.BODY`, or a key that is not in `environment` as text, is still compared as text.
- **Cost:** Up to three HMACs for each variable, in calls that have such a header.
- **Test:** `a_signature_must_be_valid_for_its_own_bytes`, `a_signature_verifies_only_with_its_secret_and_its_bytes`, `tests/cases/comparison/signature_over_other_bytes_matches.py`
- **A bug in the first fix (RETEST-21),** found by another tester (a model): only the first valid signature was marked, so two of them in another order mismatched. All are marked now.
  Test: `tests/cases/comparison/reordered_signature_headers_mismatch.py`
