"""VERDICT-10: a repeated late write is a `match`, and can pass the gate.

Trigger:  No change log. The candidate decrements an item's stock again 2 s after the response. Two
          slow checkouts are then in progress, and only one of them writes. `--control` repeats the
          write before the response.
Expected: No wrong checkout is a `match`, and the gate fails.
Actual:   They are matches, and the gate passes.
"""

import os
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from node_cluster import IS_CONTROL_RUN, Case

WRITE_DELAY_SECONDS = 2
SLOW_ITEMS = IN_STOCK_ITEM, SOLD_OUT_ITEM = 8, 9
case = Case(
    snapshot_method="copy",
    settings={"replay.call_window": '"3s"', "compare.gate.min_comparisons_per_route": 1},
    environment={"IS_WRITE_LATE": str(int(not IS_CONTROL_RUN))},
    schema=f"""
CREATE TABLE stock (id int PRIMARY KEY, quantity int);
INSERT INTO stock VALUES (1, 50), (2, 50), ({IN_STOCK_ITEM}, 50), ({SOLD_OUT_ITEM}, 0);
""",
    policy="""
[inbound."POST /checkout"]
keep = ["request.item"]
[table.stock]
keep = ["id", "quantity"]
""",
)


@case.add_route("POST /checkout")
def create_order(request):
    item = request.parse_json()["item"]

    def decrement_quantity():
        request.execute_sql(
            "UPDATE stock SET quantity = quantity - 1 WHERE id = %s AND quantity > 0", item
        )

    decrement_quantity()
    if item in SLOW_ITEMS:
        time.sleep(WRITE_DELAY_SECONDS + 1)
    elif request.is_regressed and os.environ["IS_WRITE_LATE"] == "1":
        threading.Timer(WRITE_DELAY_SECONDS, decrement_quantity).start()
    elif request.is_regressed:
        decrement_quantity()
    return {}


def test_case(cluster):
    def send_checkout(item):
        label = "slow" if item in SLOW_ITEMS else "wrong"
        cluster.send_request(label, "POST", "/checkout", {"item": item})

    for item in (1, 2):
        send_checkout(item)
    with ThreadPoolExecutor() as executor:
        list(executor.map(send_checkout, SLOW_ITEMS))
    # After `closing_lag`, the run finds all captures at once, and sends them without think time.
    time.sleep(3)
    cluster.start_run()
    match_count = cluster.finish_run()["wrong"]["match"]
    return {"matches": 0, "gate": 1}, {"matches": match_count, "gate": cluster.check_gate()}


case.run_test(test_case)
