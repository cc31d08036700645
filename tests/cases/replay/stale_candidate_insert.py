"""PATCH-2: an executor restores a candidate's row that another session has deleted, and blames the candidate.

Trigger: no fault. The candidate keeps each quote in a table `quotes`, which a rule accepts.
`POST /prices` of a staff session changes the price and deletes the quote. The customer then asks again.
With --control, the customer asks again in a new session.
"""

import time

from node_cluster import IS_CONTROL_RUN, Case

case = Case(
    policy="""
[inbound."POST /prices"]
keep = ["request.id"]
[inbound."POST /quote"]
keep = ["request.id", "response.price_cents"]
[table.products]
keep = ["id", "price_cents"]
[table.quotes]
keep = ["id", "price_cents"]
""",
    schema="""
CREATE TABLE products (id int PRIMARY KEY, price_cents int);
INSERT INTO products SELECT generate_series(70000, 70019), 850;
CREATE TABLE quotes (id int PRIMARY KEY, price_cents int);
""",
    settings={
        "compare.rule": '[{ action = "accept", field = "quotes*", reason = "New cache" }]',
        "compare.gate.waiver": '[{ kind = "unowned_rows", name = "quotes", reason = "New cache" }]',
    },
)


@case.add_route("POST /prices")
def raise_price(request):
    product_id = request.parse_json()["id"]
    request.execute_sql("UPDATE products SET price_cents = 1250 WHERE id = %s", product_id)
    if request.is_regressed:
        request.execute_sql("DELETE FROM quotes WHERE id = %s", product_id)
    return {}


@case.add_route("POST /quote")
def get_quote(request):
    product_id, table = request.parse_json()["id"], "products"
    if request.is_regressed:
        statement = "INSERT INTO quotes SELECT * FROM products WHERE id = %s ON CONFLICT DO NOTHING"
        request.execute_sql(statement, product_id)
        table = "quotes"
    statement = f"SELECT price_cents FROM {table} WHERE id = %s"
    return dict(request.execute_sql(statement, product_id)[0])


def test_case(cluster):
    cluster.start_run()
    for label, target, has_session in (
        ("first", "/quote", True),
        ("raise", "/prices", False),
        ("second", "/quote", not IS_CONTROL_RUN),
    ):
        for product_id in range(70000, 70012):
            session = product_id if has_session else None
            cluster.send_request(label, "POST", target, {"id": product_id}, session=session)
        time.sleep(2)
    match_count = cluster.finish_run()["second"]["match"]
    actual = {"match_count": match_count, "gate_exit_status": cluster.check_gate()}
    return {"match_count": 12, "gate_exit_status": 0}, actual


case.run_test(test_case)
