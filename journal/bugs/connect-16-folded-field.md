# A folded response header gave 502

- **Found by:** an independent tester (a model).
- **How it showed:** nginx with an `add_header` value of two lines worked directly, and failed through the gateway.
- **Cause:** The parser's option for obsolete folding was off.
- **Fix:** A folded response field is accepted, and its line breaks become spaces. A folded request field is still
  refused.
- **Cost:** One scan of each field's value.
- **Test:** `a_folded_response_field_is_unfolded` in `crates/proxy/tests/proxy/transparency.rs`.
