# A regression in a transaction above 1 MiB matched (LOAD-1)

- **Found by:** a tester (a model), whose part was large, hot and long inputs.
- **How it showed:** An idempotent import of 400 rows of 4 KB matched in 12 of 12 requests although every price was wrong. A
  correct candidate with an added column got mismatches there.
- **Cause:** The change log had a record for each MiB of a transaction, and each record became a state. No part equalled the
  control's transaction, so a state with the request's own commit ranked best.
- **Fix:** The writer joins the staged parts into one record of up to 32 MiB, so the format is unchanged. A side's
  transaction above 16 MiB is not compared, and no longer counts as a write that production lacks. Joining records with equal
  timestamps in the reader was rejected, because different transactions share a timestamp when they commit out of order.
- **Test:** `staged_parts_form_one_transaction_with_the_timestamp_of_their_commit` in
  `crates/database/src/store/change_log/tests.rs`, and `tests/cases/load/large_transaction_regression_matches.py`
- **Cost:** The follower holds up to three copies of 32 MiB while it logs such a transaction. What earlier releases logged
  stays in parts.

## Transactions that the log has in parts

- **Fix:** `ChangeHistory::find_parts` takes a record of at least 64 KiB for a part if the next one has its timestamp. No view
  is between such records, and the control's transaction is compared with one of them or with all. The states keep their
  numbers, and no format changes. Two different transactions with one timestamp lose only the state between them.
- **Test:** `no_view_is_between_the_parts_of_a_transaction`. No script has run on a log of an earlier release.
- **What remains:** A part that masking has shrunk from 1 MiB to below 64 KiB is still a state.
