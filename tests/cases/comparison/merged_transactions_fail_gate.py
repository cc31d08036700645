"""LEDGER-9: a correct candidate that merges two transactions gets a concurrency regression.

Trigger: no fault. Production's version decrements the stock and inserts an item in two transactions,
and the candidate in one. Two customers order each of 200 dishes at the same time.
With --control, the candidate has two transactions too.
"""

import json
import os
import time
from concurrent.futures import ThreadPoolExecutor

from node_cluster import IS_CONTROL_RUN, Case

case = Case(
    policy="""
[inbound."POST /items"]
keep = ["request.cart_id", "request.dish_id"]
[table.dishes]
keep = ["id", "stock"]
[table.items]
keep = ["cart_id", "dish_id"]
""",
    schema="""
CREATE TABLE dishes (id int PRIMARY KEY, stock int);
INSERT INTO dishes SELECT generate_series(500, 699), 90;
CREATE TABLE items (cart_id int, dish_id int, PRIMARY KEY (cart_id, dish_id));
""",
    environment={"IS_MERGED": str(int(not IS_CONTROL_RUN))},
)


@case.add_route("POST /items")
def add_item(request):
    body = request.parse_json()
    update = "UPDATE dishes SET stock = stock - 1 WHERE id = %s;"
    insert = "INSERT INTO items VALUES (%s, %s);"
    if request.is_regressed and os.environ["IS_MERGED"] == "1":
        request.execute_sql(update + insert, body["dish_id"], body["cart_id"], body["dish_id"])
    else:
        request.execute_sql(update, body["dish_id"])
        request.execute_sql(insert, body["cart_id"], body["dish_id"])
    return {}


def test_case(cluster):
    def send_item(index):
        body = {"cart_id": 1 + index % 90, "dish_id": 500 + index // 2}
        cluster.send_request("item", "POST", "/items", body)

    cluster.start_run()
    with ThreadPoolExecutor(2) as executor:
        for index in range(0, 400, 2):
            list(executor.map(send_item, (index, index + 1)))
            time.sleep(0.05)
    cluster.finish_run()
    (route,) = json.loads(cluster.run_command("report", "--json"))["routes"]
    print(f"sign test: {route['unreproduced']}")
    return {"gate_exit_status": 0}, {"gate_exit_status": cluster.check_gate()}


case.run_test(test_case)
