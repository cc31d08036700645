# A transaction's ID in a response was blamed (XID-1)

- **Found by:** not recorded. It was first listed with the branch engine.
- **How it showed:** `xmin` as a row's version differed between the sides, by the transactions of the candidate's migration.
- **Cause:** Each side's server has its own counter, and only an inserted ID was mapped.
- **Fix:** A branch reports the IDs of an execution's commits, and each of the control's corresponds to each of the candidate's.
- **What remains:** The `xmin` of a row that the change log or a patch has written is still another on each side, and a private database reports no IDs.
- **Test:** `database/transaction_id_in_response_is_blamed.py`
- **Cost:** No execution.
