# A wildcard `keep` gave production's own version no verdict (MUTANT-15)

- **Found by:** a tester (a model), whose part was planted regressions and refactorings.
- **How it showed:** Under `header.*`, each gRPC error with a message was `state`. Under `body.**.*`, so was each upload with a file name.
- **Cause:** The masker tokenizes both, but the comparison took them for kept.
- **Fix:** `Policy::is_kept` ignores a wildcard for `grpc-message` as the masker does, and a part's headers are never kept.
- **Test:** `header_wildcard_fails_grpc_errors.py` and `upload_with_file_name_is_inconclusive.py` in `tests/cases/comparison`
