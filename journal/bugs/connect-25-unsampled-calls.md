# The calls of an unsampled request without the session cookie were saved

- **Found by:** an independent tester (a model).
- **How it showed:** With a cookie as the session key and `sample_ratio = 0`, 50 requests without the cookie left 50
  saved calls.
- **Cause:** Such a request is sampled by the cookie that its response sets, so it gets a call context before it is
  sampled.
- **Fix:** At a ratio of 0 no response can create a sampled session, so the request is ineligible at its start.
- **Not fixed:** At any other ratio, the calls precede the value that decides, and the recorder may be on another host
  than the gateway. They are saved, masked.
- **Rejected:** Sampling such a request by its own ID loses the login of most sampled sessions. Mapping the new cookie
  to that ID works only with one gateway, and splits every session when it restarts.
- **Test:** `connectors/unsampled_calls_are_saved.py`, and
  `a_request_without_the_cookie_has_no_calls_copied_if_nothing_is_sampled` in `crates/tee/tests/admission.rs`.
  `a_request_that_creates_an_unsampled_session_has_no_calls_copied` there is expected to fail.
