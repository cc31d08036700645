"""MOVE-1, MOVE-2: a session moves to a copied generation at the wrong time, and never leaves one.

Trigger:  A request commits an increment and then waits for the provider. Meanwhile production creates a
          table without a key, so the change log ends and the next generation is copied. That session reads
          its cart, and so does another. The table gets a key, so a generation with a change log follows.
          Another writer changes the carts, and both sessions read them again.
Expected: Every request matches.
Actual:   The first session repeats its increment on a snapshot that has it already (MOVE-1). Both sessions
          stay on the copied generation, and lack the other writer's change (MOVE-2).
Control:  Production creates no table.
"""

import threading
import time
from concurrent.futures import ThreadPoolExecutor

from node_cluster import IS_CONTROL_RUN, Case, wait_until

PAID_CART_ID, OTHER_CART_ID = 71000, 71001

case = Case(
    schema="""
CREATE TABLE carts (id int PRIMARY KEY, quantity int);
INSERT INTO carts VALUES (71000, 0), (71001, 0);
""",
    policy="""
shared.keep = ["body.quantity"]
inbound."POST /carts/{id}".keep = ["path.id"]
inbound."GET /carts/{id}".keep = ["path.id"]
outbound."POST /charges" = {}
table."*".keep = ["id", "quantity"]
""",
    settings={"database.snapshot.min_interval": '"5s"'},
)
has_charged, may_answer = threading.Event(), threading.Event()


@case.add_provider_route("POST /charges")
def create_charge(request):
    has_charged.set()
    may_answer.wait(25)
    return {}


@case.add_route("POST /carts/{id}")
def pay_cart(request):
    statement = "UPDATE carts SET quantity = quantity + 1 WHERE id = %s"
    request.execute_sql(statement, request.path_parameters["id"])
    request.call_provider("POST", "/charges", {})
    return {}


@case.add_route("GET /carts/{id}")
def get_cart(request):
    statement = "SELECT quantity FROM carts WHERE id = %s"
    return request.execute_sql(statement, request.path_parameters["id"])[0]


def read_carts(cluster, label):
    for cart_id in (PAID_CART_ID, OTHER_CART_ID):
        cluster.send_request(label, "GET", f"/carts/{cart_id}", session=cart_id)
    cluster.wait_for_verdicts()


def start_newest_generation(cluster):
    """A live run starts the executors of a generation at its first session."""
    cluster.send_request("new_session", "GET", f"/carts/{OTHER_CART_ID}")
    time.sleep(1)
    return "generation 3 is ready" in cluster.read_node_output("worker", "worker-1")


def test_case(cluster):
    cluster.start_run()
    read_carts(cluster, "first_read")
    with ThreadPoolExecutor(1) as executor:
        target = f"/carts/{PAID_CART_ID}"
        executor.submit(cluster.send_request, "payment", "POST", target, {}, None, PAID_CART_ID)
        wait_until(has_charged.is_set, "the charge")
        if not IS_CONTROL_RUN:
            cluster.execute_sql("CREATE TABLE imports (id int); INSERT INTO imports VALUES (1)")
            wait_until(lambda: len(cluster.list_generations()) >= 2, "2 generations", 90, 0.3)
        may_answer.set()
    time.sleep(1)
    read_carts(cluster, "second_read")
    if not IS_CONTROL_RUN:
        cluster.execute_sql("ALTER TABLE imports ADD PRIMARY KEY (id)")
        wait_until(lambda: len(cluster.list_generations()) >= 3, "3 generations", 120, 0.3)
        wait_until(lambda: start_newest_generation(cluster), "the executors of generation 3")
    cluster.execute_sql("UPDATE carts SET quantity = quantity + 10")
    read_carts(cluster, "third_read")
    outcomes, labels = cluster.finish_run(), ("second_read", "third_read")
    return {label: {"match": 2} for label in labels}, {it: dict(outcomes[it]) for it in labels}


case.run_test(test_case)
