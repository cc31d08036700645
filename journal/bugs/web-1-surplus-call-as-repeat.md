# Accepting a repeated call accepted any surplus call

- **Found by:** an independent tester (a model).
- **How it showed:** A candidate made a second call, equal in 10 requests and with a total of 99999 in 10 others. With
  `repeated` accepted, the gate passed, and the report did not have 99999.
- **Cause:** Every call beyond production's number on a route was `repeated`, and only counts were shown.
- **Fix:** A surplus call is `repeated` only if it equals a paired call but for its idempotency key. Any other is
  `extra`, with its path, query and body.
- **Cost:** A second charge with a new nonce in its body is now `extra`.
- **Test:** `a_surplus_call_with_other_content_is_no_repeat` in `crates/diff/tests/comparison/calls.rs`.
