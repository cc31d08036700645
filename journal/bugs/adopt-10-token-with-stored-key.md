# A token `ID:SECRET` was a mismatch of production's own version (ADOPT-10)

- **Found by:** a tester (a model), on the adoption of django-oscar and Parse Server.
- **Symptom:** Every request that issued such a token was a mismatch.
- **Cause:** Two executions of the control differed in the whole token, so that was the learned format. Between the sides the ID was a mapped key, and only the secret was tested.
- **Fix:** If a message's text has a new random key and another difference, the key is joined with an adjacent random term, as it is between repetitions.
- **Cost:** None.
- **Test:** `adoption/token_with_stored_key_mismatches_own_version.py`.
