# A salted hash of the wrong password matches (ROUTE-6)

- **Found by:** an independent tester (a model).
- **How it showed:** The candidate hashed each new password twice. 20 signups and 20 logins matched, and the gate passed.
- **Cause:** A salted hash is noise, so only its format counts. A login in another session has production's row in its lane.
- **Still open:** No fix was attempted. A hash of a known format could be verified against the redacted password.
- **Test:** `verdicts/hash_of_wrong_password_matches.py`, which is expected to fail
