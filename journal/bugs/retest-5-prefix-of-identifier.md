# A key and its identifier had different tokens (RETEST-5)

- **Found by:** a tester (a model), of recent fixes.
- **How it showed:** Production's own version found no row for `key_ID`, which it takes from `key_ID_SECRET`.
- **Cause:** The fix of [ADOPT-7](adopt-7-constant-prefix.md) kept `key` before 16 characters, and tokenized it before fewer.
- **Fix:** A prefix is kept only before `:`. `key:ID` and `key:ID_SECRET` still differ in that way.
- **Test:** `masking/key_identifier_has_other_token_than_key.py`
