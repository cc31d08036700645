# A draft declared a map of phone numbers an `id_map` (PUBLIC-17)

**Found by** a tester (a model), of masking and drafts.

**Symptom.** Every phone number was stored as a key.

**Cause.** One named member hid that other keys were data.

**Fix.** An object with any sampled key that is data gets no `id_map`.

**Tests.** `public/drafted_id_map_keeps_phone_keys.py`.

**Cost.** None.
