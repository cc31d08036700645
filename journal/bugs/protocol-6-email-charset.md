# An email that lost its charset or a byte order mark matched (PROTOCOL-6)

- **Found by:** a tester (a model), whose part was clients and connectors.
- **How it showed:** UTF-8 text without `charset=utf-8`, and a CSV attachment without its byte order mark, matched in 20 of
  20 requests.
- **Cause:** Text without a charset was taken as UTF-8, and an attachment with one was converted.
- **Fix:** Only a body is converted. Any other text that is not ASCII has its charset among its parameters, which is
  `us-ascii` if it declares none.
- **Test:** `an_attachment_is_compared_by_its_bytes_and_charset` in `crates/replay/src/instance/email.rs`, and
  `tests/cases/protocols/email_with_wrong_charset_matches.py`
