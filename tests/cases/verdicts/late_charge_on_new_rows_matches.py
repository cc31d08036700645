"""TALLY-10: a late second charge matches if only the change log has the request's rows.

Trigger:  A run with a control and a change log. The candidate charges again 1 s after every
          checkout. 8 carts were created while the agent was down, and 8 by another writer.
          `--control` creates all carts with saved requests.
Expected: 16 mismatches: work within `call_window` after the response belongs to its request.
Actual:   16 matches, and the gate passes.
"""

import threading
import time

from node_cluster import IS_CONTROL_RUN, Case, Response

case = Case(
    schema="CREATE TABLE carts (id int PRIMARY KEY, state text DEFAULT 'open')",
    policy="""
[inbound."PUT /carts/{cart_id}"]
keep = ["path.cart_id"]
[inbound."POST /carts/{cart_id}/checkout"]
keep = ["path.cart_id"]
[outbound."POST /charges"]
keep = ["request.cart_id"]
[table.carts]
keep = ["id", "state"]
""",
    settings={"replay.call_window": '"5s"', "storage.max_closing_delay": '"2s"'},
)
case.add_provider_route("POST /charges")(lambda request: {})


@case.add_route("PUT /carts/{cart_id}")
def create_cart(request):
    request.execute_sql("INSERT INTO carts VALUES (%s)", request.path_parameters["cart_id"])
    return {}


@case.add_route("POST /carts/{cart_id}/checkout")
def check_out(request):
    cart_id = int(request.path_parameters["cart_id"])
    statement = "UPDATE carts SET state = 'paid' WHERE id = %s RETURNING id"
    if not request.execute_sql(statement, cart_id):
        return Response({}, 404)
    arguments = ("POST", "/charges", {"cart_id": cart_id})
    request.call_provider(*arguments)
    if request.is_regressed:
        threading.Timer(1, request.call_provider, arguments).start()
    return {}


def create_carts(cluster, cart_ids):
    for cart_id in cart_ids:
        cluster.send_request("cart", "PUT", f"/carts/{cart_id}", session=cart_id)


def test_case(cluster):
    cart_ids = {"after_outage": range(2000, 2008), "other_writer": range(3000, 3008)}
    cluster.start_run()
    create_carts(cluster, range(1000, 1100))
    time.sleep(1)
    if IS_CONTROL_RUN:
        create_carts(cluster, [*cart_ids["after_outage"], *cart_ids["other_writer"]])
    else:
        cluster.stop_node("agent", "gateway-1")
        create_carts(cluster, cart_ids["after_outage"])
        cluster.execute_sql("INSERT INTO carts SELECT generate_series(3000, 3007)")
        time.sleep(7)
        cluster.start_node("agent", "gateway-1")
    time.sleep(3)
    for label, ids in cart_ids.items():
        for cart_id in ids:
            cluster.send_request(label, "POST", f"/carts/{cart_id}/checkout", session=cart_id)
    outcomes = cluster.finish_run()
    match_count = sum(outcomes[label]["match"] for label in cart_ids)
    return (
        "0 false matches, gate exit status 1",
        f"{match_count} false matches, gate exit status {cluster.check_gate()}",
    )


case.run_test(test_case)
