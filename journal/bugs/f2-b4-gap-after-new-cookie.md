# A session had no gap although it lacked the request that set its cookie, or the guest's requests

- **Found by:** a review of the code and documents (a model).
- **How it showed:** With two gateways and no control, 5 of 5 reads after a login were mismatches for production's own
  version. A dropped login marked only the old cookie's session.
- **Cause:** The tee looked at the response's cookie only while it copied the request, or as the sole gateway.
- **Fix:** `SessionCookie` follows every request into its response. The new cookie's session gets a gap unless it
  continues the request's session, or the request created it and is copied. A dropped request without a cookie no longer
  marks every session.
- **Cost:** With several gateways, each replaced cookie is one gap record. Without a control and a change log, a
  difference after it is `session_gap`.
- **Not fixed:** B4: the new session still lacks the guest's requests, which needs a link between sessions in the log
  (`connectors/known_b4_cookie_rotation.py`). F2: the cluster cannot know of a drop at a tee that has no agent yet.
- **Why F2 has no fix:** Only an agent connects a tee to the cluster. Until it starts, every node has the same inputs as if the host were retired
  and the candidate counted wrongly. A gap for each stopped agent would hide every mismatch of a run without a control after a scale-down
  ([session gaps](../session-gaps.md#a-host-without-an-agent)).
- **Test:** `connectors/rotated_cookie_is_mismatch_without_control.py`, and
  `a_session_has_a_gap_if_it_lacks_the_request_that_set_its_cookie_or_earlier_ones` in `crates/tee/tests/admission.rs`.
  `connectors/drop_before_first_agent_is_mismatch.py` shows what remains of F2.
