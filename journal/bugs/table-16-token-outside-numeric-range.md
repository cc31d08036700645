# The token of a number near its type's limit failed the snapshot (TABLE-16)

- **Found by:** an independent tester (a model), as a lead.
- **Symptom:** A tokenized `real` such as 3.4028235e38 failed every snapshot with "out of range". So could `double precision`,
  at either end, and `money`.
- **Cause:** A token keeps the exponent and the number of digits, and these types' limits are not powers of ten.
- **Fix:** A token that does not fit its column's type is masked again until it does.
- **Cost:** Such a value has another token in a row than in a request. Each value of these types is parsed once.
- **Test:** `schemas::the_token_of_a_number_at_the_limit_of_its_type_fits_the_type`.
