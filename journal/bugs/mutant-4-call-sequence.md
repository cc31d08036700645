# Dependent calls in the wrong order matched, and so did an early retry (MUTANT-4)

- **Found by:** a tester (a model), whose part was planted regressions and refactorings.
- **How it showed:** A capture before its authorization matched, and so did a retry that ignored `Retry-After`.
- **Cause:** Calls were compared without their order and their times.
- **Fix:** The recorder marks such a call with `reversed-order` or `early-retry`. A write that overtakes a related one is answered after at least 7 ms of virtual time, so a concurrent call arrives during that wait, and a sequential one after it.
- **Wrong guess:** At first only the candidate's mark counted. Production's own version with a random order then had 1 `not_reproduced` verdict in 40, since the control's variation was hidden.
- **Rejected:** A fixed order for all writes that production made in turn, which blames each candidate that makes them concurrently. Holding the overtaking write until the other arrives could expire the client's timeout.
- **No run decides the rest.** `authorize` then `capture` of one order has the same recordings as `invoice` then `notify`: two successful writes in turn. Only the provider knows that the first pair is ordered.
  So making them concurrent passes for both, and swapping them is a mismatch for both. Writes to two hosts, to one route, or without a common identifier may be swapped.
- **Cost:** One step of virtual time for each write that overtakes a related one. A correct swap of related writes needs an `accept` rule.
- **Test:** `tests/cases/comparison/call_sequence_matches.py`, `concurrent_calls_pass_gate.py` and `random_call_order_passes_gate.py` beside it, and those of `call_sequence.rs`
