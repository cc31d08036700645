# A name was stored in clear as a constant prefix (RETEST-9)

- **Found by:** a tester (a model), of recent fixes.
- **How it showed:** The token of `Sid_Ramaswamy_passport.pdf` kept `Sid`.
- **Cause:** The fix of [ADOPT-7](adopt-7-constant-prefix.md) ignored case, and accepted `_` as the separator.
- **Fix:** A word is kept only in lowercase and before `:`.
- **Test:** `masking/name_before_long_suffix_is_stored.py`, and `an_opaque_value_keeps_a_constant_prefix_but_no_name`
