# The headers of a retry were never compared

- **Found by:** an independent tester (a model).
- **How it showed:** A candidate's retry lacked `Authorization` and `Stripe-Account`, and 12 of 12 requests matched.
- **Cause:** Only the first attempt of a call was kept.
- **Fix:** The headers of each retry are compared with those of the same attempt of the reference, or of its last one.
- **Cost:** A retry counter that only the candidate sends is a difference, except those of the AWS and Stainless SDKs.
- **Test:** `the_headers_of_a_retry_are_compared` in `crates/diff/tests/comparison/calls.rs`.
