"""FAULT-8: a session sees a write twice if its worker restarts while the change log is stalled.

Trigger:  The snapshot node is paused for longer than `replay.max_lag`. Meanwhile sessions add an item to
          their carts, the worker restarts, and they read them. The node resumes, and they read
          them again. The candidate is the control's own code.
Expected: Every request matches.
Control:  The worker keeps running.
"""

import signal

from node_cluster import IS_CONTROL_RUN, Case, wait_until

CART_IDS = range(71000, 71003)

case = Case(
    schema="""
CREATE TABLE carts (id int PRIMARY KEY, quantity int);
INSERT INTO carts SELECT id, 0 FROM generate_series(71000, 71002) id;
""",
    policy="""
shared.keep = ["body.quantity"]
inbound."GET /carts/{id}".keep = ["path.id"]
inbound."POST /carts/{id}/items".keep = ["path.id"]
table.carts.keep = ["id", "quantity"]
""",
    settings={"replay.max_lag": '"20s"'},
)


@case.add_route("POST /carts/{id}/items")
def add_item(request):
    statement = "UPDATE carts SET quantity = quantity + 1 WHERE id = %s"
    request.execute_sql(statement, request.path_parameters["id"])
    return {}


@case.add_route("GET /carts/{id}")
def get_cart(request):
    statement = "SELECT quantity FROM carts WHERE id = %s"
    return request.execute_sql(statement, request.path_parameters["id"])[0]


def wait_for_confirmation(cluster):
    """Waits until the change log has all of production's commits."""
    position = cluster.execute_sql("SELECT pg_current_wal_flush_lsn()").strip()
    query = f"SELECT bool_and(confirmed_flush_lsn >= '{position}') FROM pg_replication_slots"
    wait_until(lambda: cluster.execute_sql(query).strip() == "t", "the confirmation", 120, 0.3)


def send_requests(cluster, label, method, suffix=""):
    for cart_id in CART_IDS:
        body = {} if method == "POST" else None
        cluster.send_request(label, method, f"/carts/{cart_id}{suffix}", body, session=cart_id)
    cluster.wait_for_verdicts()


def test_case(cluster):
    cluster.start_run()
    cluster.nodes["snapshot", None].send_signal(signal.SIGSTOP)
    send_requests(cluster, "write", "POST", "/items")
    if not IS_CONTROL_RUN:
        cluster.stop_node("worker", "worker-1", signal.SIGTERM)
        cluster.start_node("worker", "worker-1")
    send_requests(cluster, "stalled_read", "GET")
    cluster.nodes["snapshot", None].send_signal(signal.SIGCONT)
    wait_for_confirmation(cluster)
    send_requests(cluster, "read", "GET")
    outcomes = {label: dict(counts) for label, counts in cluster.finish_run().items()}
    labels = ("write", "stalled_read", "read")
    return {label: {"match": len(CART_IDS)} for label in labels}, outcomes


case.run_test(test_case)
