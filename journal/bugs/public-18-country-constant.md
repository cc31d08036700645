# One constant for every country hid a regression (PUBLIC-18, PUBLIC-16)

**Found by** a tester (a model), of masking and drafts.

**Symptom.** A candidate that sent every order to `GB` passed the gate. With a foreign key, the draft also redacted the primary key of `countries`, and no snapshot could be created.

**Cause.** The draft redacted the codes to the most frequent one, and spread that action across foreign keys.

**Fix.** The codes are kept under the type `word`, in the decision `address_country`. No column of a foreign key gets a constant. [The rules for evidence](../draft-evidence.md) has the other options.

**Tests.** `public/drafted_country_constant_hides_regression.py`, `public/draft_redacts_country_primary_key.py`.

**Cost.** An address's country is stored until somebody changes that decision.
