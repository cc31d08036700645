# One coincidence made every moved session repeat its requests (FAULT-15)

**Found by** a tester (a model) of faults. The replay's cost by cause showed the same flag without any fault.

**Symptom.** After a restart, both sides read each cart's quantity twice. With rotated cookies and two partitions, the serving pair restarted for session after session.

**Cause.** A moved session was repeated before the search for a state, so a repetition could explain by chance what another state explains. One such result set
`has_sessions_in_memory` for good. `prepare_session` also recorded the serving processes as used by a session before they had executed it, so each restart caused the next.

**Fix.** The repetition follows the search. A proof gives a limited credit of eager repetitions, and processes count as used only once they execute a request.
[Session state](../session-state.md#what-a-repetition-proves) has the options.

**Tests.** `faults/coincidence_doubles_all_sessions.py`, `a_proof_expires_and_each_further_one_lasts_longer`.

**Cost.** In a service that keeps sessions in memory, the first moved sessions make a useless search, and stay on the session pair for up to 8 requests.
