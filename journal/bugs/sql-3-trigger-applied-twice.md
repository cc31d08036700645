# The rows of an added trigger appeared twice (SQL-3)

- **Found by:** a tester (a model), of the database side of replay.
- **How it showed:** 12 of 12 correct reads of a history table and a counter were mismatches.
- **Cause:** The candidate's server fires the trigger for production's transaction, and the patch had the same rows from
  the candidate's execution.
- **Fix:** Production's transaction is applied to a spare branch with the triggers, and what they write there is
  subtracted from the candidate's differences. [Patches](../patches.md) has the options.
- **What remains:** A write after the end of a change log has no counterpart to apply.
- **Cost:** With added triggers, each request whose sides write different rows takes a reset of a spare branch and two
  round trips for each transaction.
- **Test:** `tests/cases/sql/added_trigger_is_applied_twice.py`, and `crates/replay/src/engine/patch/trigger_effects.rs`
