# A rule for extra fields accepted a wrong total (VERDICT-20)

**Found by** an independent tester (a model).

**Symptom.** With `field = "*"` and `kind = "extra"`, a response with 25 new fields and a wrong total passed the gate.

**Cause.** A verdict lists 24 differences per channel. `(other)` stands for the rest, with the kind of only the first of them, and the rule matched it.

**Fix.** Only a rule that accepts every field and every kind covers `(other)`.

**Cost.** A response with more than 24 new fields needs rules without `kind` for them, and another replay.

**Test.** `a_rule_with_a_kind_accepts_no_unlisted_difference_and_ends_with_its_removal`.
