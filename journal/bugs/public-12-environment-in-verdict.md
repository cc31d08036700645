# A key from `environment` was stored in verdicts (PUBLIC-12)

**Found by** a tester (a model), of masking and drafts.

**Symptom.** The control's call had the key in its query, and so had the verdict and the report.

**Cause.** Only the detectors ran on a verdict's texts. Values of `environment` were hidden in logs alone.

**Fix.** The masker of the comparison replaces each value, in its usual encodings, with `${NAME}`. Paths, addresses, common words and what the captures have in clear stay.

**Tests.** `public/environment_secret_in_report.py`, `a_verdicts_text_has_no_secret_of_an_environment`.

**Cost.** One substring search for each value and shown text. A value of under 8 characters is not hidden.
