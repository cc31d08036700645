# A wrong read of a new column matched after the session's write had no state (FLAKE-3)

- **Found by:** the accuracy test.
- **How it showed:** Once, a checkout was `state`, and a later read that misreads its new column matched.
- **Cause:** Inferred: the lane had no patch from that write, and the concurrent replay lacked the order.
- **Fix:** In such a session, a match that the concurrent replay did not reproduce gets the rounds with substitute values of
  AUDIT-14.
- **Test:** the short accuracy test, which showed it only in one run. No test fails reliably without the fix.
