# A cookie with a wrong signature matched (ADOPT-8)

- **Found by:** a tester (a model), on the adoption of django-oscar and Parse Server.
- **Symptom:** A candidate signed its session cookies with a wrong key. Every request matched.
- **Cause:** The cookie had the side's own ID, and the row had production's key. So the control refused it, and the worker fell back to production's cookie with a valid signature.
- **Fix:** A request that sends an own token gets the side's own version of each key inside that token. See [own values](../own-values.md).
- **Cost:** None. It saves the execution that was refused.
- **Test:** `adoption/cookie_with_wrong_signature_matches.py`.
