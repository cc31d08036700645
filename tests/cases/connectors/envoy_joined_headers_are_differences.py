"""CONNECT-19: production's own version gets no mismatch.

Trigger: the Envoy module, and a service whose response repeats `Vary` (as Spring's CORS support
does on every response) or `Cache-Control`.
Expected: 20 matches.
Actual: the capture has one field with the joined values, and the replay has the service's
separate fields. All 20 are inconclusive, so the gate can never pass.
Cause: Envoy joins repeated inline headers with commas before any filter sees them, and
crates/envoy-module/src/filter.rs:107-117 saves that. crates/diff/src/channel/message.rs:67-98
does not treat the two forms as equal (RFC 9110, section 5.3).

--control sends each field once, with all its values.
"""

import os

from cluster import Case
from cluster_fixture import (
    IS_CONTROL,
    get_gate_status,
    remove_builtin_proxies,
    run_case,
    start_envoy,
)

FIELDS = {
    "Vary": ["Origin", "Access-Control-Request-Method"],
    "Cache-Control": ["private", "no-store"],
}
case = Case(
    environment={"IS_JOINED": "yes" if IS_CONTROL else ""},
    policy="""
[inbound."GET /menu"]
""",
)
remove_builtin_proxies()


@case.add_route("GET /menu")
def get_menu(request):
    request.handler.send_response(204)
    for name, values in FIELDS.items():
        for value in [", ".join(values)] if os.environ["IS_JOINED"] else values:
            request.handler.send_header(name, value)
    request.handler.end_headers()


def test_case(cluster):
    start_envoy(cluster)
    for _ in range(20):
        assert cluster.send_request("menu", "GET", "/menu").status == 204
    outcomes = dict(cluster.replay_traffic("v1")["menu"])
    gate_status = get_gate_status(cluster)
    actual = f"{outcomes} and gate exit status {gate_status}"
    return outcomes == {"match": 20}, "20 matches", actual


run_case(case, test_case)
