# The UI's cookie was the admin token (WEB-3)

**Found by** an independent tester (a model), in a browser.

**Symptom.** A cookie that was kept after signing out could still revoke an acceptance.

**Cause.** The cookie's value was the token itself, and signing out only asked the browser to forget it. Browsers also send a cookie to
every other port of its host.

**Fix.** Signing in starts a session with a random ID, which the controller keeps in memory and removes on sign-out. A cookie is never
accepted as a token.

**Rejected.** A signed cookie with a list of revocations: a restart would lose the list and make the cookie valid again. Sessions in the
replicated state: nobody could sign in to see why the controllers have no leader.

**Cost.** Users sign in again after a controller restarts, and on each controller.

**Tests.** `check_logout` in `crates/shadowtee/tests/web/pages.rs`, and `crates/web/src/sessions.rs`.
