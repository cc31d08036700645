"""The opposite of ENGINE-19: an accepted change of a counter's step outlasts another writer's change.

Trigger:  On an order v1 takes one item from `stock`, in a statement or by writing back what it has read. v2 takes two,
          which a rule accepts, and adds the further one when it reads. The stock is at the limit of its `CHECK`.
          Another service then takes an item, and the customer reads the stock.
Expected: The candidate's row has production's stock minus one, and every request matches.
Control:  The other service writes nothing.
Needs:    psycopg2.
"""

from cluster import IS_CONTROL
from database_cluster import DatabaseCase

ITEM_IDS = range(7300, 7310)
case = DatabaseCase(
    schema="""
CREATE TABLE items (id int PRIMARY KEY, stock int CHECK (stock <= 50));
INSERT INTO items SELECT generate_series(7300, 7399), 50;
""",
    policy="""
shared.keep = ["header.x-request-id", "path.id", "body.stock"]
inbound."POST /items/{id}" = {}
inbound."PUT /items/{id}" = {}
inbound."GET /items/{id}" = {}
table.items.keep = ["id", "stock"]
""",
    settings={
        "replay.candidate": '"v2"',
        "compare.rule": '[{ action = "accept", field = "items.stock", reason = "A spare item" }]',
    },
)


def read_stock(request):
    statement = "SELECT stock FROM items WHERE id = %s"
    return request.execute_sql(statement, request.path_parameters["id"])[0]["stock"]


@case.add_route("POST /items/{id}")
@case.add_route("PUT /items/{id}")
def order_item(request):
    stock = "stock" if request.handler.command == "POST" else read_stock(request)
    statement = f"UPDATE items SET stock = {stock} - {1 + request.is_regressed} WHERE id = %s"
    request.execute_sql(statement, request.path_parameters["id"])
    return {}


@case.add_route("GET /items/{id}")
def get_item(request):
    return {"stock": read_stock(request) + request.is_regressed}


def test_case(cluster):
    for item_id in ITEM_IDS:
        path = f"/items/{item_id}"
        cluster.send_request("order", ("POST", "PUT")[item_id % 2], path, {}, session=item_id)
        if not IS_CONTROL:
            cluster.execute_in_production(f"UPDATE items SET stock = 30 WHERE id = {item_id}")
        cluster.send_request("read", "GET", path, session=item_id)
    match_count = sum(counts["match"] for counts in cluster.replay_traffic("v2").values())
    return match_count == len(cluster.labels), (
        f"expected: {len(cluster.labels)} correct requests match; actual: {match_count} match"
    )


case.run_test(test_case)
