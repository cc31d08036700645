# A change of HTTP client mismatched in `Accept` (MUTANT-14)

- **Found by:** a tester (a model), whose part was planted regressions and refactorings.
- **How it showed:** requests sends `Accept: */*`, and urllib3 sends none.
- **Cause:** The header had no default.
- **Fix:** `Accept: */*` and `Accept-Language: *` equal no header.
- **No bug:** axios's `application/json, text/plain, */*` against `*/*` stays a difference. Servers choose a format by the types that it names.
- **Test:** `a_wildcard_in_accept_equals_no_header`, `tests/cases/comparison/default_accept_header_fails_gate.py`
