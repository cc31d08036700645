"""ADOPT-6: a session does not read back a wrong value inside a random number.

Trigger:  a request stores a price in the low 16 bits of a random integer, and the session's next request returns it.
          v2 stores a price that is 100 cents too low.
Expected: each read is a mismatch.
Actual:   the candidate reads production's row, so every request matches.
Baseline: the column has that integer as hexadecimal text.
"""

import random

from baseline_checks import CANDIDATE_V2, check_wrong_candidate, declare_routes, select_labels
from user_cluster import Case

LABELS = select_labels("number")
case = Case(
    'shared.keep = ["path.id", "body.price_cents"]\ntable.carts.keep = ["id", "baseline", "number"]'
    + declare_routes(LABELS, "/{id}", "*"),
    CANDIDATE_V2,
    schema="CREATE TABLE carts (id int PRIMARY KEY, baseline text, number bigint)",
)


@case.add_route("POST /{label}/{id}")
def create_cart(request):
    label, cart_id = request.path_parameters.values()
    price_cents = request.parse_json()["price_cents"] - 100 * request.is_regressed
    number = random.randrange(2**30, 2**31) << 16 | price_cents
    value = f"{number:x}" if label == "baseline" else number
    request.execute_sql(f"INSERT INTO carts (id, {label}) VALUES (%s, %s)", cart_id, value)
    return {}


@case.add_route("GET /{label}/{id}")
def get_cart(request):
    [row] = request.execute_sql("SELECT * FROM carts WHERE id = %s", request.path_parameters["id"])
    return {"price_cents": (row["number"] or int(row["baseline"], 16)) & 0xFFFF}


def test_case(cluster):
    for cart_id, label in enumerate(LABELS * 4, 7100):
        target, body = f"/{label}/{cart_id}", {"price_cents": 3 * cart_id}
        cluster.send_request("unaffected", "POST", target, body, session=cart_id)
        cluster.send_request(label, "GET", target, session=cart_id)
    check_wrong_candidate(cluster)


case.run_test(test_case)
