# A background job's `DEL` of a missing key failed the gate (REVIEW-41)

- **Found by:** an independent reviewer (a model).
- **Symptom:** Production's own version failed the gate, because each process deleted its own, missing key on a timer.
- **Cause:** Since the fix of STORE-4 such a removal is a write, and the two sides' keys did not pair.
- **Fix:** It is still a write, and its contenders are still executed again. It is reported as uncompared only if the other
  side has made neither the same removal nor an unpaired one with the same template. Never reporting it was rejected: that
  would hide a job that only the candidate has.
- **Cost:** If both sides have such a job, a wrong key of the same template is not noticed while the copy lacks it.
- **Test:** `pool::tests::a_removal_that_found_nothing_is_reported_only_if_the_other_side_makes_none_like_it`, and
  `background/background_no_op_removal_fails_gate.py`.
