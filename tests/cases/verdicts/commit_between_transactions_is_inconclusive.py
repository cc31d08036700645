"""B12: no state reproduces a request that has another's commit between its transactions.

Trigger:  An order stores the current fee, calls the provider, and stores the fee again. Staff
          change the fee during that call. The candidate is production's version. `--control`
          changes it before the request.
Expected: The order is a `match`.
Actual:   It is `state`.
"""

import time

from node_cluster import IS_CONTROL_RUN, Case

FEE_UPDATE = "UPDATE fees SET cents = 300"
case = Case(
    settings={"replay.candidate": '"v1"'},
    schema="""
CREATE TABLE fees (id int PRIMARY KEY, cents int);
INSERT INTO fees VALUES (1, 250);
CREATE TABLE quotes (id int PRIMARY KEY, cents int);
CREATE TABLE orders (id int PRIMARY KEY, cents int);
""",
    policy="""
[inbound."POST /orders"]
keep = ["request.order_id", "response.quoted_cents", "response.charged_cents"]
[outbound."POST /authorizations"]
[table."*"]
keep = ["id", "cents"]
""",
)


@case.add_route("POST /orders")
def create_order(request):
    def store_fee(table):
        statement = f"INSERT INTO {table} SELECT %s, cents FROM fees RETURNING cents"
        return request.execute_sql(statement, request.parse_json()["order_id"])[0]["cents"]

    quoted_cents = store_fee("quotes")
    request.call_provider("POST", "/authorizations", {})
    return {"quoted_cents": quoted_cents, "charged_cents": store_fee("orders")}


def test_case(cluster):
    @case.add_provider_route("POST /authorizations")
    def create_authorization(request):
        if not IS_CONTROL_RUN:
            cluster.execute_sql(FEE_UPDATE)
        return {}

    cluster.start_run()
    if IS_CONTROL_RUN:
        cluster.execute_sql(FEE_UPDATE)
        time.sleep(0.5)
    cluster.send_request("order", "POST", "/orders", {"order_id": 7100})
    return {"match": 1}, dict(cluster.finish_run()["order"])


case.run_test(test_case)
