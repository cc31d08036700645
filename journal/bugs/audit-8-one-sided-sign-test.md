# The sign test counted some differences only for the candidate (AUDIT-8, FIELD-1, WIRE-2)

- **Found by:** three independent testers (models).
- **How it showed:** Production's own version got a concurrency regression: 48 against 0 with a race in a late call, 135
  against 0 with a signed call, and 25 against 0 with randomly sampled calls to a stub.
- **Cause:** Any difference between the sides was the candidate's if the control had no deviation from production, as in
  a field that production's recording lacks. The candidate's late calls were never compared with production's.
- **Fix:** Both sides are compared with production, late calls included, and one rule applies to both. That is a third
  comparison whenever the sides differ in a field that is not random. A race that shows only in a field without a
  recorded value is not counted.
- **Test:** `tests/cases/concurrency/late_call_race_fails_own_version.py` and
  `tests/cases/concurrency/signed_call_is_concurrency_regression.py` and
  `tests/cases/concurrency/side_only_field_is_concurrency_regression.py` and `tests/cases/comparison/sampled_stub_calls_fail_gate.py`
