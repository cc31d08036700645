# Lanes with an omitted table gave wrong verdicts (PATCH-1, PATCH-8, PATCH-11)

- **Found by:** an independent tester (a model).
- **How it showed:** A correct join to the omitted parent table had 15 mismatches (PATCH-1). A wrong update of an omitted row
  had 15 matches (PATCH-8), and so had 20 failures on an unrelated table (PATCH-11).
- **Cause:** The first fix of AUDIT-6 used such a lane for every request, and let a session replay overrule it for all.
- **Fix:** The lane declines a request that shares an identifier with an omitted change. For the others it counts as one with
  a store that has no change log.
- **Test:** `tests/cases/replay/omitted_parent_is_mismatch.py`, `tests/cases/replay/omitted_table_hides_regression.py`,
  `tests/cases/replay/unrelated_omitted_table_demotes_mismatch.py`
