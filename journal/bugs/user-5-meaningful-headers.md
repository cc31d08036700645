# Three headers with a meaning were never compared

- **Found by:** an independent tester (a model).
- **How it showed:** `Content-Length: 0` for `HEAD`, `X-RateLimit-Limit: 1` and HTML without `charset=utf-8` matched in
  36 of 36 requests.
- **Cause:** The first two were skipped as transport, and UTF-8 was taken as the default of every media type.
- **Fix:** They are compared. `charset=utf-8` is still dropped where it is the default: outside `text/*`, and in XML and
  event streams.
- **Cost:** A changed length of a resource, or a limit that a gateway adds, may need a rule.
- **Test:** `headers_that_carry_the_meaning_of_a_response_are_compared` in `crates/diff/tests/comparison/responses.rs`.
