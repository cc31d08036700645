"""TALLY-5: raising `sample_ratio` gives production's own version mismatches.

Trigger:  The documented ramp-up. 20 sessions add an item at `sample_ratio = 0.01`. After
          `apply --sample-ratio 1`, each reads its cart. There is no change log.
          `--control` skips the same writes with `apply --disable`, which leaves a gap.
Expected: No mismatch. The shadow lacks the sessions' earlier requests, as the control shows.
Actual:   Each read is a `mismatch`.
Cause:    `Rules::check_session` (crates/tee/src/producer/admission.rs) counts an unsampled request
          as ineligible. Unlike the kill switch (CONNECT-29), a higher ratio marks no gap. A run
          needed no control.
"""

import time

from node_cluster import IS_CONTROL_RUN, Case

CART_IDS = range(1000, 1020)
case = Case(
    schema="CREATE TABLE items (id serial PRIMARY KEY, cart_id int)",
    snapshot_method="copy",
    policy="""
[inbound."POST /carts/{cart_id}/items"]
keep = ["path.cart_id"]
[inbound."GET /carts/{cart_id}"]
keep = ["path.cart_id", "response.count"]
[table.items]
keep = ["id", "cart_id"]
""",
    settings={"capture.sample_ratio": 1.0 if IS_CONTROL_RUN else 0.01},
)


@case.add_route("POST /carts/{cart_id}/items")
def add_item(request):
    statement = "INSERT INTO items (cart_id) VALUES (%s)"
    request.execute_sql(statement, request.path_parameters["cart_id"])
    return {}


@case.add_route("GET /carts/{cart_id}")
def get_cart(request):
    statement = "SELECT count(*) FROM items WHERE cart_id = %s"
    return request.execute_sql(statement, request.path_parameters["cart_id"])[0]


def test_case(cluster):
    cluster.start_run("--candidate", "v1")
    cluster.run_command("apply", *["--disable"] * IS_CONTROL_RUN)
    time.sleep(4)
    for cart_id in CART_IDS:
        cluster.send_request("write", "POST", f"/carts/{cart_id}/items", session=cart_id)
    cluster.run_command("apply", *["--enable"] if IS_CONTROL_RUN else ["--sample-ratio", "1"])
    time.sleep(4)
    for cart_id in CART_IDS:
        cluster.send_request("read", "GET", f"/carts/{cart_id}", session=cart_id)
    return "0 mismatches", f"{cluster.finish_run()['read']['mismatch']} mismatches"


case.run_test(test_case)
