# A key from `environment` was stored in verdicts (PUBLIC-12)

**Found by** a tester (a model), of masking and drafts.

**Symptom.** The control's call had the key in its query, and so had the verdict and the report.

**Cause.** Only the detectors ran on a verdict's texts. Values of `environment` were hidden in logs alone.

**Fix.** The masker of the comparison replaces each value, in its usual encodings, with `${NAME}`. Paths, addresses, common words and what the captures have in clear stay.
A value of 4 to 7 characters is replaced if its variable is named like a secret, also in the service's log.

**Tests.** `public/environment_secret_in_report.py`, `a_verdicts_text_has_no_secret_of_an_environment`, `a_short_value_is_hidden_if_its_variable_is_named_like_a_secret`.

**Cost.** One substring search for each value and shown text.

**Limit.** Any other short value occurs in responses by chance, and replacing it would show it by its context. Nothing marks the bytes of a mount as secret: they are mostly the service's code, whose strings every response has.
