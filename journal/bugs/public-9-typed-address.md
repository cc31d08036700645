# `number` and `label` kept addresses of common words (PUBLIC-9)

**Found by** a tester (a model), of masking and drafts.

**Symptom.** `14 High Street` and `Bill Long` were stored. So was `Name%20Surname` in a `label`.

**Cause.** Each type admitted any text of common words, whatever its digits and capitals were.

**Fix.** Several words must be in lower case and without digits, and none may be a word such as `street`. A label has no `%20`.

**Tests.** `public/typed_field_keeps_street_address.py`, `no_type_keeps_a_name_or_an_address_of_common_words`.

**Cost.** Masking algorithm version 7. `In Progress` is tokenized in a typed field, and `bill long` is not.
