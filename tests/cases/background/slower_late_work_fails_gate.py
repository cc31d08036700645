"""SIGN: a correct candidate whose late work takes 200 ms longer is a concurrency regression.

Trigger:  A cart is stored and reported 50 ms after the response, and in the candidate after 250 ms.
          The customer checks out 800 ms after the response. The saved range is replayed without
          think time. `--control` gives the candidate 50 ms too.
Expected: The gate passes for the live run and for the saved range.
"""

import os
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from node_cluster import IS_CONTROL_RUN, Case, Response

case = Case(
    policy="""
[inbound."POST /carts"]
keep = ["request.id"]
[inbound."POST /checkout"]
keep = ["request.id"]
[outbound."POST /events"]
[table.carts]
keep = ["id"]
""",
    schema="CREATE TABLE carts (id int PRIMARY KEY);",
    environment={"CANDIDATE_DELAY_SECONDS": "0.05" if IS_CONTROL_RUN else "0.25"},
)
case.provider_routes["POST /events"] = lambda _: {}


@case.add_route("POST /carts")
def create_cart(request):
    def store_cart():
        request.execute_sql("INSERT INTO carts VALUES (%s)", request.parse_json()["id"])
        request.call_provider("POST", "/events", {})

    delay_seconds = float(os.environ["CANDIDATE_DELAY_SECONDS"]) if request.is_regressed else 0.05
    threading.Timer(delay_seconds, store_cart).start()
    return {}


@case.add_route("POST /checkout")
def check_out_cart(request):
    rows = request.execute_sql("SELECT id FROM carts WHERE id = %s", request.parse_json()["id"])
    return Response({}, 200 if rows else 404)


def test_case(cluster):
    def run_session(index):
        time.sleep(index * 0.1)
        body, session = {"id": 7000 + index}, f"customer{index}"
        cluster.send_request("cart", "POST", "/carts", body, session=session)
        time.sleep(0.8)
        response = cluster.send_request("checkout", "POST", "/checkout", body, session=session)
        assert response.status == 200

    cluster.start_run()
    with ThreadPoolExecutor(50) as executor:
        list(executor.map(run_session, range(50)))
    cluster.finish_run()
    live_status = cluster.check_gate()
    cluster.start_run("--range-of", "1", "--wait")
    cluster.count_outcomes()
    return {"live": 0, "range": 0}, {"live": live_status, "range": cluster.check_gate()}


case.run_test(test_case)
