# A draft kept free text under a check with a list (ADMIN-20)

- **Found by:** a tester (a model), whose part was the operator's tools.
- **Symptom:** Six of six sentences with names and addresses were stored, under `IN (...) OR ... LIKE` and under a `NOT VALID` list.
- **Cause:** Any check with `= ANY` made its column an enum, whatever the sample had.
- **Fix:** The check must not be negated, each of its alternatives must be a list, a constant or `NULL`, and it must have each sampled value.
- **Test:** `masking/draft_keeps_text_of_partial_enum_check.py`
- **Cost:** Such a column is judged by its values, and can become a constant that satisfies the check.
- **Still true:** Free text under a `NOT VALID` list is kept if no sampled row has any ([VERIFY-4](verify-4-unvalidated-list.md)).
