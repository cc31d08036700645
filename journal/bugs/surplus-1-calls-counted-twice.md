# The candidate's surplus calls counted twice (SURPLUS-1)

- **Found by:** a tester (a model), whose part was the follower.
- **How it showed:** With a random number of partly equal calls to a stub, production's own version had a `not_reproduced` verdict.
- **Cause:** `PathSamples::add_round` counted `repeated` and `extra` as two surpluses of the candidate, but the opposite round's `missing` as one of the control.
- **Fix:** A round counts once for each field and side.
- **Test:** `a_repeated_and_an_extra_call_are_one_surplus_of_the_candidate`
- **Cost:** None.
