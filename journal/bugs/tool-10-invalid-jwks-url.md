# `setup` wrote a configuration that did not load

- **Found by:** an independent tester (a model).
- **Symptom:** A path in `JWKS_FILE` became an entry of `jwks_urls`.
- **Cause:** Any value with `jwks` in it was taken for a URL.
- **Fix:** It must be an HTTP URL.
- **Cost:** None.
- **Test:** `setup::tests::a_path_is_no_jwks_url` in `crates/audit`.
