# A login with an undeclared cookie `ID.SIGNATURE` was not authenticated (ADOPT-11)

- **Found by:** a tester (a model), on the adoption of django-oscar and Parse Server.
- **Symptom:** Every request after the login was inconclusive.
- **Cause:** A key that the client knew was never replaced, so no row had the ID that the side had signed.
- **Fix:** That of [ADOPT-8](adopt-8-wrongly-signed-cookie.md). The session's rows that refer to the key get it too.
- **Cost:** None.
- **Test:** `adoption/signed_cookie_of_login_is_not_authenticated.py`.
