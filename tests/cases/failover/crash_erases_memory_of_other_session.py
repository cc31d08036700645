"""LANE-4: a crash in one session's replay makes another session's correct read a `mismatch`.

Trigger:  Carts are in process memory. The candidate's count is wrong in the compact view, so the
          shopper's session has been replayed. It also crashes after it has answered another
          session's export. The shopper then reads the full view, which is correct. `--control`
          omits the export.
Expected: That read is a `match`.
Actual:   It is a `mismatch`, with an empty cart.
"""

import collections
import os
import time

from node_cluster import IS_CONTROL_RUN, Case

case = Case(
    policy="""
[inbound."POST /carts/{cart_id}/items"]
keep = ["path.cart_id"]
[inbound."GET /carts/{cart_id}"]
keep = ["path.cart_id", "query.view", "response.item_count"]
[inbound."POST /exports"]
""",
)
item_counts = collections.Counter()


@case.add_route("POST /carts/{cart_id}/items")
def add_item(request):
    item_counts[request.path_parameters["cart_id"]] += 1
    return {}


@case.add_route("GET /carts/{cart_id}")
def get_cart(request):
    is_wrong = request.is_regressed and request.query["view"] == "compact"
    return {"item_count": item_counts[request.path_parameters["cart_id"]] + is_wrong}


@case.add_route("POST /exports")
def create_export(request):
    request.handler.wfile.write(b"HTTP/1.1 204 No Content\r\n\r\n")
    if request.is_regressed:
        os._exit(1)


def test_case(cluster):
    cluster.start_run()
    cluster.send_request("item", "POST", "/carts/7100/items", session="shopper")
    cluster.send_request("wrong", "GET", "/carts/7100?view=compact", session="shopper")
    cluster.wait_for_verdicts()
    if not IS_CONTROL_RUN:
        cluster.send_request("export", "POST", "/exports", session="clerk")
        time.sleep(2)
    cluster.send_request("correct", "GET", "/carts/7100?view=full", session="shopper")
    return {"match": 1}, dict(cluster.finish_run()["correct"])


case.run_test(test_case)
