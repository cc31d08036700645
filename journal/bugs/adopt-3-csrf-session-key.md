# The session key of `setup` broke every Django login (ADOPT-3)

**Found by** a tester (a model), who adopted django-oscar and Parse Server.

**Symptom.** Both sides answered 403, and `setup` had ended as if it had succeeded.

**Cause.** The form and its submission were separate sessions, so the control's own cookie and token were not carried over. CSRF cookies were never chosen.

**Fix.** If a `POST` has a CSRF cookie and no other key, that cookie precedes the other cookies. The trial names the earliest request that fails, and says that the draft is not ready if most do.

**Tests.** `adoption/draft_session_key_breaks_csrf_login.py`.

**Cost.** The trial replays each request alone, so it still reports such a login as failing.
