"""CLIENT-12: the ID of a session's Redis stream entry fails the gate of production's own version.

Trigger:  a request adds an event with `XADD key *`, and the session then lists its events with
          their IDs. The candidate is production's own version.
Expected: every request matches, and the gate passes.
Actual:   a third of the reads are mismatches or `not_reproduced`: the candidate's ID is 1 ms off, and
          the control's equals production's.
Cause:    (inferred) the two servers read different milliseconds during the write. Each side's ID is
          then state, which further rounds of the read repeat, so it does not count as noise there.

--control gives each entry an explicit ID.
"""

import time

from cluster import IS_CONTROL
from store_fixture import connect_redis, count_outcomes, create_case, run_case
from user_cluster import exit_with_result

ORDER_IDS = range(7100, 7130)
case = create_case(
    has_redis=True,
    policy="""
shared.keep = ["body.id", "body.ids"]
inbound."POST /orders/{order_id}/events".keep = ["path.order_id"]
inbound."GET /orders/{order_id}/events".keep = ["path.order_id"]
redis."events:{order_id}".keep = ["key.order_id", "value.*"]
""",
    settings={"replay.call_window": '"5s"'},
)


@case.add_route("POST /orders/{order_id}/events")
def add_event(request):
    key = f"events:{request.path_parameters['order_id']}"
    return {"id": connect_redis().xadd(key, {"step": 1}, id="1-1" if IS_CONTROL else "*")}


@case.add_route("GET /orders/{order_id}/events")
def list_events(request):
    entries = connect_redis().xrange(f"events:{request.path_parameters['order_id']}")
    return {"ids": [entry_id for entry_id, _ in entries]}


def test_case(cluster):
    for order_id in ORDER_IDS:
        cluster.send_request("write", "POST", f"/orders/{order_id}/events", session=order_id)
        cluster.send_request("read", "GET", f"/orders/{order_id}/events", session=order_id)
        time.sleep(0.1)
    outcomes = count_outcomes(cluster.replay_traffic("v1"))
    exit_with_result(
        {"match": 2 * len(ORDER_IDS), "gate_exit_status": 0},
        {**outcomes, "gate_exit_status": cluster.run_gate()},
    )


run_case(case, test_case)
