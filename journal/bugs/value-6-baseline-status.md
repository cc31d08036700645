# A baseline's `200 to 201` and a new `200 to 500` were one row (VALUE-6, ADMIN-9)

- **Found by:** an independent tester (a model).
- **How it showed:** The new server error was listed as `remains`.
- **Cause:** The rows were keyed by field and kind only.
- **Fix:** The change of the status is part of the row's description.
- **Test:** `a_baseline_tells_one_change_of_a_status_from_another` in `crates/report/tests/report/gate.rs`, and
  `tests/cases/operations/baseline_merges_status_changes.py`
