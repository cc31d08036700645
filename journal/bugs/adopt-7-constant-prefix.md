# A candidate that checks a token's prefix was blamed (ADOPT-7)

- **Found by:** a tester (a model), whose part was the adoption of real applications.
- **How it showed:** Parse Server 9.13.0 checks that a session token starts with `r:`. It had 880 mismatches in 1,040 requests.
- **Cause:** Masking replaced `r`, and only the candidate looked at it.
- **Fix:** Algorithm 8 keeps one letter, or one of seven words such as `sess`, before `:`, if at least 16 characters of URL-safe Base64 follow. [The options](../own-version.md#a-checked-prefix-adopt-7).
- **What remains:** Any other prefix, such as `gl_`, is still masked, and a candidate that newly checks it is blamed.
- **Test:** `adoption/format_check_of_token_is_mismatch.py`, and `an_opaque_value_keeps_a_constant_prefix_but_no_name`. Parse Server was not run again.
- **Cost:** A new algorithm version, so the follower reloads once. Such a prefix is stored in clear. The vectorized path for cached words now ends at a colon, which was not timed.
