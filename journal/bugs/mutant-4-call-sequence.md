# Dependent calls in the wrong order match, and an early retry did (MUTANT-4, in part)

- **Found by:** a tester (a model), whose part was planted regressions and refactorings.
- **How it showed:** A capture before its authorization matched, and so did a retry that ignored `Retry-After`.
- **Cause:** Calls were compared without their order and their times.
- **Fix of the retry:** The recorder marks it with `early-retry`, if production obeyed the header.
- **Failed attempt at the order (7907f510, undone):** A write got the mark `reversed-order` if it followed the answer to one that production began after it, on one host and with a common ID.
  The overtaking write's answer waited 7 ms of virtual time, so that a concurrent call arrived during it. That found 10 of 10 swaps, and passed three kinds of concurrent candidates.
  - With only the candidate's mark counting, production's own version with a random order had 1 `not_reproduced` verdict in 40. Counting either side's fixed that.
  - A tester (a model), whose part was breaking the latest fixes, then found three more errors. A year counted as an ID, and a GraphQL query as a write (AFTER-9). A running clock marked concurrent calls (AFTER-8). Both could be repaired.
  - An order from a hash set is constant for one request in one process. Production's own version had 3 `not_reproduced` verdicts in 60 (AFTER-5), and 4 once the route's variation cleared the mark. That is worse than the bug.
- **No run decides dependence.** `authorize` then `capture` of one order has the same recordings as `invoice` then `notify`: two successful writes in turn. Only the provider knows that the first pair is ordered.
- **Test:** `tests/cases/comparison/early_retry_matches.py`, `a_retry_is_early_only_if_production_obeyed_retry_after`. `call_sequence_matches.py` is expected to fail.
  A further attempt must pass `concurrent_calls_pass_gate.py`, `concurrent_calls_with_duration.py`, `random_call_order_passes_gate.py`, `hashed_call_order_fails_own_version.py` and `unrelated_calls_are_reversed.py`.
