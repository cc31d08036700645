# An outdated `xmin` matched (RETEST-8)

- **Found by:** a tester (a model), whose part was breaking the latest fixes.
- **How it showed:** A request updated a row in two transactions. The candidate returned the first one's `xmin`, and the gate passed.
- **Cause:** Each of the control's transaction IDs was a counterpart of each of the candidate's.
- **Fix:** The candidate's ID is no counterpart if more later transactions on the same tables have overwritten all of its rows than of the control's.
- **Wrong guess:** That alone left 15 matches of 15. The control's ID varies between rounds, so the difference was noise. It is now also the field `NAME.(current transaction)`, which does not vary.
- **Rejected:** Pairing the IDs by their order, which blames a candidate that merges or reorders its transactions.
- **Remains:** The ID of a transaction with a row that was not overwritten still matches any of the control's. The response does not say which row it describes.
- **Cost:** A hash of each written row's key.
- **Test:** `tests/cases/comparison/outdated_row_version_matches.py`, `a_transaction_id_has_no_counterpart_that_is_outdated`
