# A gateway's replacement split sessions without a gap (WIRE-7)

- **Found by:** an independent tester (a model).
- **How it showed:** After a login and `gateway --replace`, reads were mismatches for production's own version without a control.
- **Cause:** The new tee does not know the rotated cookie, which starts a session of its own. The old tee had reported no gap for that session.
- **Fix:** A tee reports a gap for a continued cookie's own session when the cookie is set, and in each minute in which it is used.
  That also covers a crash and an evicted entry. While a second gateway runs, it reports one for the continued session.
- **Cost:** Those gap records, and 2 MiB more in a tee whose session key is a cookie.
- **Not fixed:** The session is still split (B4).
- **Test:** `connectors/gateway_restart_splits_session_without_gap.py`, and
  `a_session_has_a_gap_if_it_lacks_the_request_that_set_its_cookie_or_earlier_ones` in `crates/tee/tests/admission.rs`.
