"""LOGEND-1: a session loses its own values in the rows that it inserts while there is no change log.

Trigger:  Production renames a column of an unrelated table twice, so the change log ends until
          `min_interval` has passed. Meanwhile sessions insert a row with a serial key, in which the
          candidate stores a wrong tax. They read it after the next generation.
Expected: Each read of the tax is a mismatch, and each read of the price is a match.
Actual:   The candidate reads production's tax, and all further requests of the session are `state`.
Control:  The change log does not end.
"""

from node_cluster import IS_CONTROL_RUN, Case, wait_until

CART_IDS = range(71000, 71003)

case = Case(
    schema="""
CREATE TABLE items (id serial PRIMARY KEY, cart_id int, price int, tax int);
CREATE TABLE notes (id serial PRIMARY KEY, text_0 text);
""",
    policy="""
shared.keep = ["body.price", "body.tax"]
inbound."POST /carts/{cart_id}".keep = ["path.cart_id"]
inbound."GET /carts/{cart_id}/{column}".keep = ["path.cart_id", "path.column"]
table."*".keep = ["id", "cart_id", "price", "tax"]
""",
    settings={"database.snapshot.min_interval": '"30s"'},
)


@case.add_route("POST /carts/{cart_id}")
def add_item(request):
    values = request.path_parameters["cart_id"], 90 + request.is_regressed
    request.execute_sql("INSERT INTO items VALUES (DEFAULT, %s, 450, %s)", *values)
    return {}


@case.add_route("GET /carts/{cart_id}/{column}")
def get_item(request):
    cart_id, column = request.path_parameters["cart_id"], request.path_parameters["column"]
    [row] = request.execute_sql("SELECT * FROM items WHERE cart_id = %s", cart_id)
    return {column: row[column]}


def has_log_ended(cluster):
    return "the change log has ended" in cluster.call_command("status").stdout


def rename_column(cluster, number):
    cluster.execute_sql(f"ALTER TABLE notes RENAME text_{number - 1} TO text_{number}")
    cluster.execute_sql("INSERT INTO notes DEFAULT VALUES")


def wait_for_generations(cluster, count):
    wait_until(lambda: len(cluster.list_generations()) >= count, f"{count} generations", 120, 0.3)
    wait_until(lambda: not has_log_ended(cluster), "a change log", 120, 0.3)


def test_case(cluster):
    cluster.start_run()
    if not IS_CONTROL_RUN:
        rename_column(cluster, 1)
        wait_for_generations(cluster, 2)
        rename_column(cluster, 2)
        wait_until(lambda: has_log_ended(cluster), "the end of the change log", 120, 0.3)
    for cart_id in CART_IDS:
        cluster.send_request("write", "POST", f"/carts/{cart_id}", {}, session=cart_id)
    if not IS_CONTROL_RUN:
        wait_for_generations(cluster, 3)
    for cart_id in CART_IDS:
        for column in ("tax", "price"):
            cluster.send_request(column, "GET", f"/carts/{cart_id}/{column}", session=cart_id)
    expected = {"write": "mismatch", "tax": "mismatch", "price": "match"}
    outcomes = {label: dict(counts) for label, counts in cluster.finish_run().items()}
    return {label: {verdict: len(CART_IDS)} for label, verdict in expected.items()}, outcomes


case.run_test(test_case)
