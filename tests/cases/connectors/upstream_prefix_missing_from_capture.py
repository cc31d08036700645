"""CONNECT-20: production's own version gets no mismatch.

Trigger: the gateway's `upstream` has a path prefix, `http://HOST:PORT/api` (the form that its
error message documents). The candidate is production's version.
Expected: 20 matches.
Actual: production got /api/menu, the capture has /menu, and the candidate answers 404. All 20
are inconclusive.
Cause: crates/proxy/src/exchange.rs:71-72 starts the copy before `rewrite_request` adds the
prefix (route.rs:135-137), and nothing adds it on replay. The Envoy module was corrected for the
same fault (journal/protocol-assumptions.md).

--control has no prefix in `upstream`, and the client sends /api/menu, so production gets the
same request."""

from cluster import Case
from cluster_fixture import IS_CONTROL, replace_in_config, run_case

case = Case(
    policy="""
[inbound."GET /menu"]
keep = ["response.item_count"]
[inbound."GET /api/menu"]
keep = ["response.item_count"]
"""
)
if not IS_CONTROL:
    replace_in_config('{service}", agent', '{service}/api", agent')


@case.add_route("GET /api/menu")
def get_menu(request):
    return {"item_count": 7}


def test_case(cluster):
    for _ in range(20):
        assert (
            cluster.send_request("menu", "GET", "/api/menu" if IS_CONTROL else "/menu").status
            == 200
        )
    outcomes = dict(cluster.replay_traffic("v1")["menu"])
    return outcomes == {"match": 20}, "20 matches", outcomes


run_case(case, test_case)
