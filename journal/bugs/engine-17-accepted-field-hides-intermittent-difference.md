# One accepted difference turned intermittent regressions into matches (ENGINE-17)

- **Found by:** a tester (a model), whose part was verdicts and the gate.
- **How it showed:** With a new header that a rule accepts, a leaked discount and a 500 on every 20th request matched, and
  the gate passed.
- **Cause:** No round was clean, so only the deviations of all rounds counted, and those were accepted. A mismatch also
  skipped the second draw of a random value and the tests of noisy fields, and hid a crash.
- **Fix:** `decide_after_confirmation` decides the other deviations as if the confirmed ones were absent. If rules accept all
  confirmed ones, the verdict is `not_reproduced`. Otherwise the mismatch lists the others too, because a report can accept a
  difference that the worker knows no rule for. A first version also tested the blamed fields for constant parts, which
  listed one field twice.
- **Test:** `an_accepted_difference_does_not_clear_an_intermittent_one` and
  `a_mismatch_lists_an_intermittent_difference_beside_the_confirmed_one` in `crates/diff/tests/comparison/clean_rounds.rs`,
  and `tests/cases/engine/accepted_field_hides_intermittent_regression.py`
- **Cost:** A mismatch now gets the further rounds that a match gets for its other fields. A match gets none more.
