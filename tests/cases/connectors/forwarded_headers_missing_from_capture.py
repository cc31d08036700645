"""CONNECT-1: the candidate must get the request that production got.

Trigger: `add_forwarded_headers = true` on the built-in gateway, as in the first example of
docs/proxy.md. The service reads X-Forwarded-For when it is present. Version v2 fails with 500
on every request that has it, which behind this gateway is every request.
Expected: 20 mismatches, and `report --check` exits with 1.
Actual: 20 matches, and the gate passes. The captures have no X-Forwarded-For or
X-Forwarded-Proto.
Cause: crates/proxy/src/exchange.rs:71-72 starts the copy before `rewrite_request`
(route.rs:135-140), and nothing adds the fields on replay. The Envoy module was corrected for
the same fault (journal/protocol-assumptions.md).

--control leaves the setting off, and the client sends the two fields itself, so production gets
the same request."""

from cluster import Case
from cluster_fixture import IS_CONTROL, get_gate_status, replace_in_config, run_case

case = Case(
    policy="""
[inbound."GET /menu"]
keep = ["response.item_count"]
"""
)
if not IS_CONTROL:
    replace_in_config(
        '{service}", agent = "local"', '{service}", agent = "local", add_forwarded_headers = true'
    )


@case.add_route("GET /menu")
def get_menu(request):
    if addresses := request.headers.get("x-forwarded-for"):
        # The regression assumes two proxies in front of the service.
        client_address = addresses.split(",")[-2 if request.is_regressed else -1]
        print("client", len(client_address))
    return {"item_count": 7}


def test_case(cluster):
    headers = {"x-forwarded-for": "127.0.0.1", "x-forwarded-proto": "http"} if IS_CONTROL else {}
    for _ in range(20):
        assert cluster.send_request("menu", "GET", "/menu", headers=headers).status == 200
    outcomes = dict(cluster.replay_traffic("v2")["menu"])
    gate_status = get_gate_status(cluster)
    field_count = sum(
        "x-forwarded-for" in str(capture).lower() for capture in cluster.export_captures()
    )
    actual = f"{outcomes}, gate exit status {gate_status}, {field_count} of 20 captures have X-Forwarded-For"
    return (
        outcomes == {"mismatch": 20} and gate_status == 1,
        "20 mismatches, gate exit status 1",
        actual,
    )


run_case(case, test_case)
