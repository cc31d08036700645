# A field that the trial kept had no type (PUBLIC-3)

**Found by** a tester (a model), of masking and drafts.

**Symptom.** Later addresses in `destination` were stored.

**Cause.** A type was written only if the field's first suggestion was `keep`.

**Fix.** Each field of a decision has its type, whatever the action is. Text that the trial keeps has `word`.

**Tests.** `public/trial_keeps_field_without_type.py`.

**Cost.** None.
