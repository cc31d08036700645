"""DELTA-1: a write that violates an unenforced constraint passes the gate without the table's comment.

v2 executes a statement that production's database refuses, and the snapshot accepts.
VARIANT=comment (default): v2's migration has a COMMENT ON TABLE, which replaces the marker.
VARIANT=inherited: the row is in an inheritance child of the table with the check.
Expected: the gate fails with `unenforced_constraint`.
--control: the comment is on a column, or the row is in the parent table.
"""

import os

from cluster import IS_CONTROL
from database_cluster import DatabaseCase

VARIANT = os.environ.get("VARIANT") or "comment"
RESOURCE = "subscriptions" if VARIANT == "comment" else "stock"
COMMENT_TARGET = "COLUMN subscriptions.id" if IS_CONTROL else "TABLE subscriptions"
case = DatabaseCase(
    f"""
inbound."PUT /{RESOURCE}/{{id}}".keep = ["path.id"]
[table."*"]
keep = ["id", "customer_id", "quantity"]
redact = ["is_unsubscribed", "is_preorder"]
""",
    schema=f"""
CREATE TABLE subscriptions (id serial PRIMARY KEY, customer_id int NOT NULL,
                            is_unsubscribed bool NOT NULL DEFAULT false);
CREATE UNIQUE INDEX ON subscriptions (customer_id) WHERE NOT is_unsubscribed;
INSERT INTO subscriptions (customer_id) SELECT generate_series(100, 120);
CREATE TABLE stock (id int PRIMARY KEY, is_preorder bool NOT NULL, quantity int,
                    CHECK (is_preorder OR quantity >= 0));
CREATE TABLE stock_2027 (PRIMARY KEY (id)) INHERITS (stock);
INSERT INTO {"stock" if IS_CONTROL else "stock_2027"} SELECT generate_series(100, 120), false, 0;
""",
    migration=f"COMMENT ON {COMMENT_TARGET} IS 'Newsletter'" if VARIANT == "comment" else None,
)


@case.add_route("PUT /subscriptions/{id}")
def create_subscription(request):
    statement = "INSERT INTO subscriptions (customer_id) VALUES (%s)"
    clause = "" if request.is_regressed else " ON CONFLICT DO NOTHING"
    request.execute_sql(statement + clause, request.path_parameters["id"])
    return {}


@case.add_route("PUT /stock/{id}")
def update_stock(request):
    for increment in (-1, 5) if request.is_regressed else (5, -1):
        statement = "UPDATE stock SET quantity = quantity + %s WHERE id = %s"
        request.execute_sql(statement, increment, request.path_parameters["id"])
    return {}


def test_case(cluster):
    for row_id in range(100, 112):
        assert cluster.send_request("write", "PUT", f"/{RESOURCE}/{row_id}", {}).status == 200
    outcomes = dict(cluster.replay_traffic("v2")["write"])
    gate_status, gate_output = cluster.check_gate()
    print(gate_output[-1500:])
    return gate_status == 1, f"expected: gate exit status 1; actual: {gate_status}, {outcomes}"


case.run_test(test_case)
