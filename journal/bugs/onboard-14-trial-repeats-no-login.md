# The trial refused every request behind a login (ONBOARD-14)

**Found by** a tester (a model), of the operator's tools, on Wagtail 8.1.

**Symptom.** 6 of 36 tried requests got production's status, `setup` blamed masking, and it repaired no decision. The run then matched every login.

**Cause.** Each request was a session of its own. Django cannot read the token of a stored session, so only a repeated login gives a valid cookie.

**Fix.** If a request fails that shares a long cookie with an earlier one, the trial is repeated with such requests in one session. The variant in which more requests get production's status is used from then on.

**Rejected.** Always using sessions repeats their writes on a snapshot that already has them, which fails requests that succeed alone.

**What failed.** The first version waited forever for the log, which does not run during `setup`, when the engine needed a session's earlier requests. `adoption/draft_session_key_breaks_csrf_login.py` showed it. The trial now supplies them as a test file does.

**Test.** `adoption/trial_repeats_no_login.py`.

**Cost.** One more step in such a trial, and each later step also executes the sessions' earlier requests.
