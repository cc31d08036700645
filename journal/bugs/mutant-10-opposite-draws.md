# Opposite draws confirmed a mismatch of production's own version (MUTANT-10)

- **Found by:** a tester (a model), whose part was ordinary regressions and refactorings.
- **How it showed:** 150 routes each inserted a row for a random half of their requests. One got a mismatch in 1 of 3 runs, and 76 to 95 of 450 requests were `state`.
- **Cause:** A round in which only the control inserted confirmed one in which only the candidate did. The `state` verdicts were the requests for which the control had drawn the insert and production had not.
  No other state could remove that write.
- **Fix:** A reversed surplus confirms nothing, and gets the rounds of a random path. A write without a counterpart is random, and its state verified, if the control omits it on the same view and then makes it again.
  An omission alone would not do, since a process that remembers the request omits it too.
- **What failed:** Taking exchanged values for a reversal too. A choice that each process draws is learned only from a confirmed difference, so three simulations of correct services failed.
  Any execution that reproduced production first counted as an omission. `other_writers_text_confirms_wrong_state.py` then had one false match under load. By reading, a time contradicts production only if both sides wrote the same one, so the execution must now have fewer rows.
- **Test:** `a_round_in_which_only_the_control_writes_confirms_none_in_which_only_the_candidate_does`, and `tests/cases/engine/opposite_draws_confirm_mismatch.py`
- **Cost:** Up to 32 executions for a request that would have been `state`. A route on which 8 in a row have the write backs off.
