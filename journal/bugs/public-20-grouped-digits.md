# A key of grouped digits in `command` was stored (PUBLIC-20)

**Found by** a tester (a model), of masking and drafts.

**Symptom.** Four groups of five digits were in the controller and the report.

**Cause.** The limit of five digits applied to each group.

**Fix.** It applies to the argument, unless that is an IP address.

**Tests.** `public/grouped_digits_argument_stored.py`, `an_argument_with_several_groups_of_digits_is_encrypted_unless_it_is_an_address`.

**Cost.** Reports show `***` for an argument such as `2027.01.10`.
