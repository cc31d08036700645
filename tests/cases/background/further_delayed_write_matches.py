"""CLIENT-2: a late write that the candidate delays further matches.

Trigger:  v1 inserts a cart 0.1 s after its response, and v2 after 4 s. The session reads the cart after 1.5 s.
Expected: the read is a mismatch.
Actual:   it matches.
Baseline: v1 inserts the cart before its response.
"""

import threading
import time

from baseline_checks import CANDIDATE_V2, check_wrong_candidate, declare_routes, select_variants
from user_cluster import Case

CONTROL_DELAY_SECONDS = select_variants(baseline=0, late=0.1)
case = Case(
    'shared.keep = ["path.id", "body.count"]\ntable.carts.keep = ["id"]'
    + declare_routes(CONTROL_DELAY_SECONDS, "/{id}", "*"),
    {**CANDIDATE_V2, "replay.call_window": '"5s"'},
    schema="CREATE TABLE carts (id int PRIMARY KEY)",
)


@case.add_route("PUT /{label}/{id}")
def put_cart(request):
    label, cart_id = request.path_parameters.values()
    arguments = ("INSERT INTO carts VALUES (%s)", cart_id)
    if delay_seconds := 4 if request.is_regressed else CONTROL_DELAY_SECONDS[label]:
        threading.Timer(delay_seconds, request.execute_sql, arguments).start()
    else:
        request.execute_sql(*arguments)
    return {}


@case.add_route("GET /{label}/{id}")
def count_carts(request):
    return request.execute_sql(
        "SELECT count(*) FROM carts WHERE id = %s", request.path_parameters["id"]
    )[0]


def test_case(cluster):
    for cart_id, label in enumerate(CONTROL_DELAY_SECONDS, 7100):
        cluster.send_request("unaffected", "PUT", f"/{label}/{cart_id}", session=cart_id)
        time.sleep(1.5)
        cluster.send_request(label, "GET", f"/{label}/{cart_id}", session=cart_id)
    check_wrong_candidate(cluster)


case.run_test(test_case)
