"""B4: a session with a rotated cookie has a gap after a sole gateway's restart.

Trigger:  a guest creates a cart and logs in, which rotates the cookie. The gateway restarts, and the user reads the cart.
          There is no change log.
Expected: every request matches.
Actual:   the read is inconclusive.
Baseline: the gateway keeps running.
"""

import signal
import time
import uuid

from baseline_checks import check_variants, select_labels
from node_cluster import Case, Response, is_listening, wait_until

case = Case(
    schema="CREATE TABLE carts (id int PRIMARY KEY);",
    snapshot_method="copy",
    settings={"capture.session_key": '{ cookie = "sid" }'},
    policy='inbound."* /carts/{id}".keep = ["path.id", "body.count"]\ninbound."POST /login" = {}\ntable.carts.keep = ["id"]',
)
case.add_route("POST /login")(
    lambda request: Response({}, headers={"set-cookie": f"sid={uuid.uuid4().hex}"})
)


@case.add_route("PUT /carts/{id}")
def create_cart(request):
    request.execute_sql("INSERT INTO carts VALUES (%s)", request.path_parameters["id"])
    return {}


@case.add_route("GET /carts/{id}")
def count_carts(request):
    return request.execute_sql(
        "SELECT count(*) FROM carts WHERE id = %s", request.path_parameters["id"]
    )[0]


def test_case(cluster):
    cluster.start_run()
    for cart_id, label in enumerate(select_labels("restarted"), 7100):
        headers = {"cookie": f"sid=guest{cart_id:08}"}
        cluster.send_request(label, "PUT", f"/carts/{cart_id}", headers=headers)
        headers = {
            "cookie": cluster.send_request(label, "POST", "/login", headers=headers).headers[
                "set-cookie"
            ]
        }
        if label == "restarted":
            cluster.stop_node("gateway", "gateway-1", signal.SIGTERM)
            cluster.start_node("gateway", "gateway-1")
            wait_until(lambda: is_listening(cluster.ports["gateway-1"]), "the gateway")
            time.sleep(4)
        cluster.send_request(label, "GET", f"/carts/{cart_id}", headers=headers)
    outcomes = cluster.finish_run()
    if len(cluster.verdicts) != cluster.request_count:
        raise RuntimeError(
            f"{len(cluster.verdicts)} of {cluster.request_count} requests have a verdict"
        )
    check_variants({label: dict(it) for label, it in outcomes.items()}, {"match": 3})


case.run_test(test_case)
