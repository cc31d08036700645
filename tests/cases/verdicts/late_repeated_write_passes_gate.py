"""VERDICT-10: a late second write to a table that the route also writes passes the gate.

Trigger: each checkout decrements the stock of one of 60 items. For one request in ten, the
candidate decrements it again from a timer 1 s later, within the default `call_window`. The
item's ID has fewer than 3 digits. Traffic is steady, at about 20/s.
Expected: a mismatch, or else `unowned_rows`: docs/replay.md says that such an effect "can stay
without an owner. It fails the gate."
Actual: every request is a match, the report has no uncompared effect, and `report --check`
exits with 0.
--control writes the second decrement to another table.
"""

import threading
import time

from cluster import IS_CONTROL
from verdict_cluster import Case

case = Case(
    settings={"replay.candidate": '"v2"'},
    schema="""
CREATE TABLE stock (id int PRIMARY KEY, quantity int);
INSERT INTO stock SELECT n, 5000 FROM generate_series(1, 60) n;
CREATE TABLE reserves (LIKE stock INCLUDING ALL);
INSERT INTO reserves SELECT * FROM stock;
""",
    policy="""
[inbound."POST /checkout"]
keep = ["request.item"]
[table."*"]
keep = ["id", "quantity"]
""",
)


def is_affected(item):
    return item % 10 == 5 and item < 40


def decrement_quantity(request, table):
    request.execute_sql(
        f"UPDATE {table} SET quantity = quantity - 1 WHERE id = %s", request.parse_json()["item"]
    )


@case.add_route("POST /checkout")
def create_order(request):
    decrement_quantity(request, "stock")
    if request.is_regressed and is_affected(request.parse_json()["item"]):
        threading.Timer(
            1, decrement_quantity, (request, "reserves" if IS_CONTROL else "stock")
        ).start()
    return {}


def test_case(cluster):
    for item in [*range(1, 61), *range(40, 61)]:
        cluster.send_request(
            "late" if is_affected(item) else "unaffected", "POST", "/checkout", {"item": item}
        )
        time.sleep(0.03)
    match_count = cluster.replay_traffic("v2")["late"]["match"]
    gate_status = cluster.check_gate()
    return (
        gate_status == 1,
        f"expected: report --check exits 1; actual: it exits {gate_status}, and {match_count} of 4 wrong requests match",
    )


case.run_test(test_case)
