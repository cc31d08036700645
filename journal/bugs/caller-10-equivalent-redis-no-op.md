# Equivalent Redis commands that found nothing were a mismatch (CALLER-10)

- **Found by:** a tester (a model), whose part was the clients.
- **How it showed:** 30 of 30 requests: two `SREM` joined in another order, `LMOVE` for `RPOPLPUSH`, and a bound of `10.0` for `10`.
- **Cause:** Such commands are compared by their names and arguments, as text.
- **Fix:** Removed members are sorted, `RPOPLPUSH` becomes `LMOVE`, and a score has one spelling.
- **Test:** `stores/equivalent_redis_no_op_is_mismatch.py`, `an_execution_reports_its_net_changes_which_an_undo_reverts`
- **Cost:** A rule or a waiver for `rpoplpush` must name `lmove`.
