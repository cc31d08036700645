# The drafted password hash did not fit its column

- **Found by:** an independent tester (a model).
- **Symptom:** In `varchar(102)` it was truncated, so no login succeeded.
- **Cause:** The salt had 22 characters, and production's had 16.
- **Fix:** Werkzeug's and Argon2's salts have the sample's length.
- **Cost:** None.
- **Test:** `the_hash_has_the_samples_parameters_and_verifies` in `crates/audit`.
