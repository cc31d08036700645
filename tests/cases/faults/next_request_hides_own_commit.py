"""HISTORY-27 (FAULT-19): a write runs on its own commit if the session's next write follows within the clock error.

Trigger:  The snapshot node reaches production's database with 20 ms of delay each way, so a commit's time has that error.
          Nothing fails. Each session adds a tax, of which the candidate stores a wrong amount, and at once saves an
          address. Both requests have the address in their bodies. It reads the tax, and later adds a tax again.
Expected: Each write and each read of the tax is a mismatch.
Actual:   The first write runs after its own commit, and takes the second one's. So the first read matches.
Cause:    `StateSearch::new` (crates/replay/src/engine/search.rs) drops the own commit from the first view, because the next
          request's commit has over twice its score. The attempt on that state pairs with the later increment, and
          counts as reproduced.
Control:  The session waits 0.2 s before it saves the address.
"""

import time

from delay_proxy import DelayProxy
from node_cluster import IS_CONTROL_RUN, Case, allocate_ports

CART_IDS = range(71000, 71005)
DELAY_SECONDS = 0.02
case = Case(
    schema="""
CREATE TABLE carts (id int PRIMARY KEY, tax int);
INSERT INTO carts SELECT id, 0 FROM generate_series(71000, 71004) id;
CREATE TABLE addresses (cart_id int PRIMARY KEY, email text, street text);
""",
    policy="""
shared.keep = ["body.tax"]
inbound."POST /carts/{id}/tax".keep = ["path.id"]
inbound."GET /carts/{id}/tax".keep = ["path.id"]
inbound."POST /carts/{id}/address".keep = ["path.id"]
table."*".keep = ["id", "cart_id", "tax"]
""",
)


@case.add_route("POST /carts/{id}/tax")
def add_tax(request):
    values = 1000 + request.is_regressed, request.path_parameters["id"]
    request.execute_sql("UPDATE carts SET tax = tax + %s WHERE id = %s", *values)
    return {}


@case.add_route("POST /carts/{id}/address")
def save_address(request):
    body = request.parse_json()
    values = request.path_parameters["id"], body["email"], body["street"]
    request.execute_sql("INSERT INTO addresses VALUES (%s, %s, %s)", *values)
    return {}


@case.add_route("GET /carts/{id}/tax")
def get_tax(request):
    return request.execute_sql(
        "SELECT tax FROM carts WHERE id = %s", request.path_parameters["id"]
    )[0]


def delay_source(cluster):
    port = allocate_ports(["proxy"])["proxy"]
    cluster.source_proxy = DelayProxy(port, cluster.ports["database"], (0, 0))
    case.settings["database.source_url"] = f'"postgres://postgres@127.0.0.1:{port}/postgres"'


def test_case(cluster):
    def send_request(label, cart_id, method, name):
        body = (
            {"email": f"user{cart_id}@mail.test", "street": f"Larchwood{cart_id}"}
            if method == "POST"
            else None
        )
        assert (
            cluster.send_request(
                label, method, f"/carts/{cart_id}/{name}", body, session=cart_id
            ).status
            == 200
        )

    # A new replication session measures the clocks again.
    cluster.source_proxy.delay_seconds = [DELAY_SECONDS] * 2
    cluster.execute_sql("SELECT pg_terminate_backend(pid, 5000) FROM pg_stat_replication")
    cluster.start_run()
    for cart_id in CART_IDS:
        send_request("first_write", cart_id, "POST", "tax")
        time.sleep(0.2 * IS_CONTROL_RUN)
        send_request("address", cart_id, "POST", "address")
        time.sleep(0.1)
        send_request("first_read", cart_id, "GET", "tax")
        time.sleep(0.2)
        send_request("second_write", cart_id, "POST", "tax")
        send_request("second_read", cart_id, "GET", "tax")
        time.sleep(1.5)
    outcomes = cluster.finish_run()
    labels = ("first_write", "first_read", "second_write", "second_read")
    return {label: {"mismatch": len(CART_IDS)} for label in labels}, {
        label: dict(outcomes[label]) for label in labels
    }


case.run_test(test_case, delay_source)
