"""CRASH-1: a candidate that crashes its store passes the gate.

Trigger: for one request, v2 shuts down its sandbox's Redis copy.
--control: v2 answers that request wrongly instead.
"""

from cluster import IS_CONTROL
from store_fixture import IS_REGRESSED, connect_redis, create_case, run_case
from user_cluster import exit_with_result

case = create_case('inbound."GET /items/{id}".keep = ["path.id"]', has_redis=True)


@case.add_route("GET /items/{id}")
def get_item(request):
    if IS_REGRESSED and request.path_parameters["id"] == "100":
        if IS_CONTROL:
            return {"status": "failed"}
        connect_redis().shutdown(nosave=True)
    return {}


def test_case(cluster):
    for item_id in range(100, 140):
        cluster.send_request("item", "GET", f"/items/{item_id}")
    print(cluster.replay_traffic("v2"), cluster.run_command("report", "--check"))
    exit_with_result({"gate_exit_status": 1}, {"gate_exit_status": cluster.run_gate()})


run_case(case, test_case)
