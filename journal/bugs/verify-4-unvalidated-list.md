# A draft masked the labels of a `NOT VALID` list (VERIFY-4)

- **Found by:** a tester (a model), whose part was the fixes of the operator's tools.
- **Symptom:** 6 of 12 requests were `state`.
- **Cause:** The fix of ADMIN-20 ignored such a check, although it holds for each new row.
- **Fix:** That part is undone. The check counts if it has each sampled value.
- **Test:** `adoption/draft_tokenizes_label_of_unvalidated_check.py`
- **Cost:** Older free text beyond the sample is kept.
