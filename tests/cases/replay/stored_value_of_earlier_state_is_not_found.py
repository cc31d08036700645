"""A write runs on a later state than production's read, if only its row shows what it has read.

Trigger:  `POST /orders` reads a fee, calls the provider, and stores the fee with the order. Staff change the fee
          during that call. The candidate stores 0 for the fee of 250 in `wrong` orders, and for 300 in `correct` ones.
Expected: Production read 250, so each `wrong` order is a mismatch, and each `correct` one matches.
Actual:   It is the other way round, because the search takes the control's 300 for a masked value.
Control:  The fee does not change.
"""

import os

from node_cluster import IS_CONTROL_RUN, Case

REQUEST_COUNT = 8
WRONG_FEES = {"wrong": 250, "correct": 300}

case = Case(
    schema="""
CREATE TABLE fees (id int PRIMARY KEY, cents int);
INSERT INTO fees SELECT id, 250 FROM generate_series(57100, 57199) id;
CREATE TABLE orders (id int PRIMARY KEY, cents int);
""",
    policy="""
shared.keep = ["body.id", "body.label"]
inbound."POST /orders" = {}
outbound."POST /authorizations" = {}
table."*".keep = ["id", "cents"]
""",
)


@case.add_route("POST /orders")
def create_order(request):
    body = request.parse_json()
    [fee] = request.execute_sql("SELECT cents FROM fees WHERE id = %s + 50000", body["id"])
    request.call_provider("POST", "/authorizations", body)
    is_wrong = request.is_regressed and fee["cents"] == WRONG_FEES[body["label"]]
    request.execute_sql(
        "INSERT INTO orders VALUES (%s, %s)", body["id"], 0 if is_wrong else fee["cents"]
    )
    return {}


@case.add_provider_route("POST /authorizations")
def change_fee(request):
    if not IS_CONTROL_RUN:
        request.execute_sql(
            "UPDATE fees SET cents = 300 WHERE id = %s + 50000", request.parse_json()["id"]
        )
    return {}


def test_case(cluster):
    os.environ["DATABASE_URL"] = cluster.database_url
    cluster.start_run()
    for order_id, label in enumerate([*WRONG_FEES] * REQUEST_COUNT, 7100):
        cluster.send_request(label, "POST", "/orders", {"id": order_id, "label": label})
    outcomes = {label: dict(counts) for label, counts in cluster.finish_run().items()}
    return {"wrong": {"mismatch": REQUEST_COUNT}, "correct": {"match": REQUEST_COUNT}}, outcomes


case.run_test(test_case)
