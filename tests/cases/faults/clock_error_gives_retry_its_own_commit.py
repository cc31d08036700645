"""HISTORY-17 (FAULT-19's symptom): a retry runs on a state that has its own commit, and a regression in it matches.

Trigger:  The snapshot node reaches production's database with 100 ms of delay each way, so a commit's time has that error.
          Production answers 503 to each session's first attempt and writes nothing. The client retries at once. The
          route is idempotent, and the candidate stores a wrong tax.
Expected: Each retry of the order is a mismatch. Each retry of the increment, which is equal in both versions, matches.
Actual:   Both sides find the order already there and skip the insert, so the retry matches. They apply the increment
          twice, and that retry is `state`.
Cause:    `claim_commits` (crates/replay/src/engine/request/state_search.rs) lets the failed request claim a commit that
          may precede its response within `time_error`. `find_min_state` (search/claims.rs) then takes that doubtful claim
          as certain, so no state before the retry's own commit is searched.
Control:  The link has no delay.
"""

import os
import time

from delay_proxy import DelayProxy
from node_cluster import IS_CONTROL_RUN, Case, Response, allocate_ports

CART_IDS = range(71000, 71004)
DELAY_SECONDS = 0 if IS_CONTROL_RUN else 0.1
RETRY_DELAY_SECONDS = 0.02
case = Case(
    schema="""
CREATE TABLE orders (id int PRIMARY KEY, tax int);
CREATE TABLE carts (id int PRIMARY KEY, quantity int);
INSERT INTO carts SELECT id, 0 FROM generate_series(71000, 71003) id;
""",
    policy="""
shared.keep = ["body.quantity"]
inbound."PUT /orders/{id}".keep = ["path.id"]
inbound."POST /carts/{id}".keep = ["path.id"]
table."*".keep = ["id", "tax", "quantity"]
""",
)
failed_targets = set()


def should_fail(request):
    """Production fails the first request for each target, for a cause that is not recorded."""
    is_first = request.handler.path not in failed_targets
    failed_targets.add(request.handler.path)
    return is_first and "SERVICE_VERSION" not in os.environ


@case.add_route("PUT /orders/{id}")
def create_order(request):
    if should_fail(request):
        return Response({}, 503)
    values = request.path_parameters["id"], 90 + request.is_regressed
    request.execute_sql("INSERT INTO orders VALUES (%s, %s) ON CONFLICT DO NOTHING", *values)
    return {}


@case.add_route("POST /carts/{id}")
def add_item(request):
    if should_fail(request):
        return Response({}, 503)
    statement = "UPDATE carts SET quantity = quantity + 1 WHERE id = %s RETURNING quantity"
    return request.execute_sql(statement, request.path_parameters["id"])[0]


def delay_source(cluster):
    port = allocate_ports(["proxy"])["proxy"]
    cluster.source_proxy = DelayProxy(port, cluster.ports["database"], (0, 0))
    case.settings["database.source_url"] = f'"postgres://postgres@127.0.0.1:{port}/postgres"'


def test_case(cluster):
    # A new replication session measures the clocks again.
    cluster.source_proxy.delay_seconds = [DELAY_SECONDS] * 2
    cluster.execute_sql("SELECT pg_terminate_backend(pid, 5000) FROM pg_stat_replication")
    cluster.start_run()
    for cart_id in CART_IDS:
        for label, method, name in (("order", "PUT", "orders"), ("increment", "POST", "carts")):
            target = f"/{name}/{cart_id}"
            assert cluster.send_request("failed", method, target, session=cart_id).status == 503
            time.sleep(RETRY_DELAY_SECONDS)
            assert cluster.send_request(label, method, target, session=cart_id).status == 200
            time.sleep(0.5)
    outcomes = cluster.finish_run()
    expected = {"order": {"mismatch": len(CART_IDS)}, "increment": {"match": len(CART_IDS)}}
    return expected, {label: dict(outcomes[label]) for label in expected}


case.run_test(test_case, delay_source)
