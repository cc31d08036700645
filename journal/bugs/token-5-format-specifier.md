# The snapshot tokenized the `s` of `%s@domain` (TOKEN-5)

- **Found by:** an independent tester (a model).
- **How it showed:** A trigger's `format` failed in every request.
- **Cause:** The fix of S4 took `s@domain` for an email address.
- **Fix:** A word with `%`, `$` or a backslash before its `@` is none.
- **Cost:** An address directly after an escape or a dollar quote is stored.
- **Test:** `a_format_specifier_a_wildcard_and_an_escape_before_a_domain_stay`, and `database/schema_format_string_is_tokenized.py`
