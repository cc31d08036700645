"""RECHECK-15: a wrong result passes the gate once it follows from a random value in Redis.

Trigger:  A session draws a discount of up to 499 cents, which is stored in Redis, and then gets its total. v2 adds the
          discount to the price instead of subtracting it, so every total is above any that v1 can return.
Expected: `report --check` exits with 1.
Actual:   The totals match, and `report --check` exits with 0.
Cause:    `rule_out_draws` (`engine/request/own_values.rs`) makes the field noise, whose format admits those totals.
--control derives the discount from the user's ID.
"""

import random

from cluster import IS_CONTROL
from store_fixture import IS_REGRESSED, connect_redis, create_case, run_case
from user_cluster import exit_with_result

PRICE_CENTS = 2500
case = create_case(
    has_redis=True,
    settings={"replay.candidate": '"v2"'},
    policy="""
shared.keep = ["header.x-request-id", "body.cents", "path.id"]
inbound."POST /users/{id}/discount" = {}
inbound."GET /users/{id}/total" = {}
redis."discount:{id}".keep = ["key.id", "value"]
""",
)


@case.add_route("POST /users/{id}/discount")
def draw_discount(request):
    user_id = int(request.path_parameters["id"])
    discount = user_id % 500 if IS_CONTROL else random.randrange(1, 500)
    connect_redis().set(f"discount:{user_id}", discount)
    return {}


@case.add_route("GET /users/{id}/total")
def get_total(request):
    discount = int(connect_redis().get(f"discount:{request.path_parameters['id']}"))
    return {"cents": PRICE_CENTS + (discount if IS_REGRESSED else -discount)}


def test_case(cluster):
    for user_id in range(7100, 7110):
        cluster.send_request("draw", "POST", f"/users/{user_id}/discount", session=user_id)
        cluster.send_request("total", "GET", f"/users/{user_id}/total", session=user_id)
    cluster.replay_traffic("v2")
    exit_with_result({"gate_exit_status": 1}, {"gate_exit_status": cluster.run_gate()})


run_case(case, test_case)
