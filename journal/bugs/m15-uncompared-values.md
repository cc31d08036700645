# Credentials, entity tags and the order of XML were not compared (M15, VALUE-4)

- **Found by:** a review of the documents (a model). Independent testers (models) found the rest (VALUE-4).
- **How it showed:** Another tenant's key, a wrong `etag` or `X-RateLimit-Remaining`, reordered XML elements, an
  attribute without its namespace, a byte order mark, lost trailing tabs and another wire type in an HTTP body all
  matched.
- **Cause:** Decoding dropped each of them. The headers were dropped because no side can have production's value.
- **Fix:** The trees keep them. Those headers are compared between the sides only, a credential as a hash. The times of
  a token and the bytes of a signature are left out, since they differ between correct sides.
- **Cost:** Both sides need the same sandbox keys. A candidate that computes the entity tag of an equal body in another
  way is a mismatch.
- **Remains:** A wrong signature in `authorization` matches.
- **Test:** `values_are_exact` in `crates/diff/tests/comparison/documents.rs`,
  `the_credential_of_a_call_is_the_controls_and_is_not_shown` in `calls.rs`, and `a_byte_order_mark_is_compared` and
  `an_entity_tag_and_a_request_count_are_compared_with_the_controls` in `responses.rs`
