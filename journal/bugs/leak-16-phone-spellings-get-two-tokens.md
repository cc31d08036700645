# A phone number without its `+` had another token (LEAK-16)

- **Found by:** an independent tester (a model).
- **Symptom:** `+48601234567` and `48601234567` did not join.
- **Cause:** An integer was split after its calling code only for 15 countries.
- **Fix:** Version 5 splits every country's mobile numbers of 8 to 11 digits, by length and first digit, from libphonenumber's
  metadata.
- **Rejected:** Splitting every integer of 10 to 13 digits leaves as many digits of every long ID in clear.
- **Cost:** An integer of such a form keeps its first 3 to 6 digits. Integers of 8 digits have new tokens, so that a North
  American number with a Danish or Norwegian prefix keeps a valid exchange code.
- **Still open:** Landlines outside those 15 countries, and numbers of 7 digits.
- **Test:** `tokens::every_spelling_of_a_phone_or_card_number_has_the_same_digits` in `crates/masking/tests`.
  `masking/phone_spellings_get_two_tokens.py`.
