# A draft kept names, addresses and positions as times and amounts (LEAK-6, USER-19)

- **Found by:** an independent tester (a model). A second one found it too.
- **Symptom:** `policy suggest` kept `gift_from`, `pickup_at`, `route.start` and `courier.position`, which held first
  names, street addresses and coordinates.
- **Cause:** A field that was named like a time was kept unless it had prose without digits. No value was parsed as a
  time, and any number passed as an amount.
- **Fix:** `fits_kind` tests each sampled value against what the name promises: a time must parse as one, an ordinal is
  a short integer, and only money, rates and the like may have more than three decimals. One misfit tokenizes the field,
  and no later join or constraint upgrades it. A column without values must have a fitting type. `policy check` warns of
  a misfit, and `calibrate` does not propose it.
- **Rejected:** Removing `for`, `from` and `position` from the word lists: `start` and `end` would still hold addresses.
- **Cost:** An OpenAPI string without a `format` is no longer kept as a time, nor is an empty text column.
- **Test:** `a_field_whose_values_do_not_fit_its_name_is_not_kept` and `a_time_is_kept_in_each_usual_notation` in
  `crates/audit`.
