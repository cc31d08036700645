# A predictable token matched (MUTANT-16)

- **Found by:** a tester (a model), whose part was planted regressions and refactorings.
- **How it showed:** `uuid1()` in place of `uuid4()` matched in 100 of 100 requests. So did a code whose first digit was always 1.
- **Cause:** The bytes of a UUID were no features of it, and only a constant `0` counted at the edge of a code.
- **Fix:** A UUID's version digit is a feature, and any constant character at an edge counts. The UUID then mismatched in 100 requests, and the code in 99.
- **Remains:** The first requests of such a code can match, before there are enough draws. The script allows that for 20.
- **Cost:** A further round if the first three draws of a correct code have one character at an edge.
- **Test:** `another_version_of_a_random_uuid_is_a_mismatch`, `a_code_whose_first_digit_is_constant_is_found_in_a_short_run`, `tests/cases/comparison/predictable_token_matches.py`
