# `45:10` and `12:30` could share a token (LEAK-18)

- **Found by:** an independent tester (a model).
- **Symptom:** 3,600 MAC addresses had a few hundred tokens fewer.
- **Cause:** The tokens of two integers could form a valid time, which is the token of another time. So could those of
  `1234-56-78` form a date.
- **Fix:** In version 5 such integers are one span, whose usual tokens are applied again while they form a date or a time. A run
  of four or more groups is never a time.
- **Rejected:** One permutation of all pairs that are no time would give the IDs in `cart:45:10` other tokens than they have
  alone.
- **Cost:** None.
- **Test:** `tokens::integers_in_the_shape_of_a_time_or_a_date_stay_distinct` in `crates/masking/tests`.
  `masking/colon_separated_values_share_token.py`.
