# A wrong SMTP password and wrong envelope parameters matched (LIMIT-4)

- **Found by:** a review of the documents (a model).
- **How it showed:** The sink reported only whether a client had logged in, and dropped `NOTIFY`, `RET` and `ENVID`.
- **Cause:** It recorded neither.
- **Fix:** `login` has a hash of the user and the secret. CRAM-MD5 sends only a digest of the secret, so every mechanism's secret is reduced to that digest, and a change of the mechanism is no difference.
  `parameters` has those of `MAIL` and `RCPT` in one spelling, without those that a client chooses for its encoding.
- **Test:** `a_credential_depends_on_its_user_and_secret_and_not_on_its_mechanism`, and `tests/cases/stores/email_is_compared.py`
- **Cost:** Both sides need the same sandbox credentials.
