# A draft kept a `uuid` column of credentials that requests send without hyphens (VERIFY-8)

- **Found by:** a tester (a model), whose part was the fixes of the operator's tools.
- **Symptom:** The snapshot had 24 of 24 live cookies and bearer tokens.
- **Cause:** Only the spelling with hyphens was looked up.
- **Fix:** 32 hexadecimal digits are looked up too.
- **Test:** `masking/draft_keeps_uuid_of_hex_cookie.py`
- **Cost:** None.
