# Kept text had IBANs and phone numbers in other spellings (MASK-2)

- **Found by:** an independent tester (a model).
- **Symptom:** `gb82 west ...`, `DE89-3704-...` and `0151/12345678` were unchanged in a kept field. `ann@corp.fairweather` kept
  its last label everywhere.
- **Cause:** The detectors knew only upper case and spaces, and no slash. Any last label counted as a top-level domain.
- **Fix:** Version 5 finds an IBAN of its country's length in any case and grouping, and a slash after an area code. Only a
  country's or a usual generic domain is kept.
- **Cost:** An address at a rare top-level domain fails a validator that knows the list.
- **Test:** `tokens::detectors_find_values_inside_kept_text` and `only_a_usual_last_label_of_an_email_address_is_kept` in
  `crates/masking/tests`.
