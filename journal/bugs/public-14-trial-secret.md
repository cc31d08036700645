# The trial kept a shared secret because the control needed it (PUBLIC-14)

**Found by** a tester (a model), of masking and drafts.

**Symptom.** `X-Origin-Verify` and `?auth=` were kept without `--keep-unknown`.

**Cause.** Any constant of up to 48 characters counted as a label, and only names were judged.

**Fix.** The trial keeps only dictionary words and numbers below 1,000, under names that suggest no credential.

**Rejected.** Comparing values with the service's `environment`. A secret can also come from a file or a table, and `REGION=europe` is none.

**Tests.** `public/trial_keeps_shared_secret.py`.

**Cost.** A needed code such as `T1X` stays masked, as the first decision.
