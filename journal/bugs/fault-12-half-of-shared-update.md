# Without a change log, other sessions saw half of an update (FAULT-12)

- **Found by:** a tester (a model), of the whole system under faults.
- **How it showed:** The candidate read a new status beside its old code in an added column.
- **Cause:** Sessions shared the control's update, and not the candidate's added columns.
- **Fix:** If the request has a shared difference, they share each side's whole updates.
- **Cost:** None.
- **Test:** `tests/cases/faults/ended_log_shares_half_of_update.py`.
