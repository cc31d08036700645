"""ENGINE-15: a wrong answer of the serving process is lost if the state search needs a second attempt.

Trigger:  v2 keeps the last discount in a module variable, and applies it to the next quote that has none. The quote
          reads the kitchen's queue length, which another writer changes while the request waits for a provider.
Expected: No quote with a wrong total is a `match`, and `report --check` exits with 1.
Actual:   All of them match, and `report --check` exits with 0.
Cause:    `search_state` (`engine/request.rs`) replaces the serving pair's execution with a spare pair's, without
          `is_independent_of_process`. The candidate's difference in the first one is discarded, although the control had
          production's value in that field.
--control leaves the other writer out.
Needs psycopg2.
"""

import time

import psycopg2

from cluster import IS_CONTROL
from verdict_cluster import Case

case = Case(
    settings={"replay.candidate": '"v2"'},
    schema="CREATE TABLE kitchens (id int PRIMARY KEY, queue_length int); INSERT INTO kitchens VALUES (1, 100);",
    policy="""
[shared]
keep = ["query.amount", "query.discount", "response.total", "response.queue_length"]
[inbound."GET /quote"]
[outbound."GET /routes"]
[table.kitchens]
keep = ["id", "queue_length"]
""",
)
pending_discounts, writer_cursors = [], []


@case.add_provider_route("GET /routes")
def get_route(request):
    if request.query["amount"].endswith("11") and not IS_CONTROL:
        writer_cursors[0].execute("UPDATE kitchens SET queue_length = queue_length + 1")
    time.sleep(0.08)
    return {}


@case.add_route("GET /quote")
def get_quote(request):
    amount, discount = int(request.query["amount"]), int(request.query.get("discount", 0))
    if request.is_regressed and discount:
        pending_discounts[:] = [discount]
    elif request.is_regressed and pending_discounts:
        discount = pending_discounts.pop()
    queue_length = request.execute_sql("SELECT queue_length FROM kitchens")[0]["queue_length"]
    request.call_provider("GET", f"/routes?amount={amount}")
    return {"total": amount - discount, "queue_length": queue_length}


def test_case(cluster):
    connection = psycopg2.connect(cluster.database_url)
    connection.autocommit = True
    writer_cursors.append(connection.cursor())
    for index in range(80):
        amount = 2000 + index // 20 * 100 + index % 20
        query = f"amount={amount}" + ("&discount=500" if index % 20 == 10 else "")
        cluster.send_request(
            "wrong" if index % 20 == 11 else "unaffected", "GET", f"/quote?{query}"
        )
    return cluster.check_regression()


case.run_test(test_case)
