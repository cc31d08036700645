"""VERIFY-3: a draft tokenizes a `uuid` primary key, because a log table that no request reads has its values.

Trigger: `orders.id` is a time-ordered UUID, and `activities.target` (no foreign key) has some of those values. The service
lists the newest orders with `ORDER BY id`, and finds a batch's orders through a `uuid[]` column.
Expected: with the unedited draft of `setup`, each request matches on production's own version.
Actual: `orders.id` is tokenized. Its order changes, and the array still has the real UUIDs, so no request is conclusive.
Cause: `draft_tables` (crates/audit/src/suggest/tables.rs) joins scalar `uuid` columns by value, and
`unify_joined_fields` gives the key the action of the column with an unknown name. Arrays are not joined.
--control: `activities.target` has other UUIDs.
"""

from cluster import IS_CONTROL
from drafted_policy import run_setup
from user_cluster import Case, exit_with_result

case = Case(
    policy="",
    schema=f"""
    CREATE TABLE orders (id uuid PRIMARY KEY, total int);
    INSERT INTO orders SELECT ('0194f3a2' || to_hex(4096 + n) || '7' || substr(md5(n::text), 1, 3) || 'a'
        || substr(md5(n::text), 5, 15))::uuid, n FROM generate_series(1, 60) n;
    CREATE TABLE activities (id serial PRIMARY KEY, target uuid);
    INSERT INTO activities (target) SELECT {"md5(id::text)::uuid" if IS_CONTROL else "id"} FROM orders;
    CREATE TABLE batches (id serial PRIMARY KEY, order_ids uuid[]);
    INSERT INTO batches (order_ids) SELECT array_agg(id) FROM orders GROUP BY total % 6;
    """,
)


@case.add_route("GET /orders")
def list_orders(request):
    statement = "SELECT id, total FROM orders ORDER BY id DESC LIMIT %s"
    return {"orders": request.execute_sql(statement, request.query["limit"])}


@case.add_route("GET /batches/{batch_id}")
def get_batch(request):
    statement = "SELECT count(*) FROM batches JOIN orders ON orders.id = ANY (order_ids) WHERE batches.id = %s"
    return dict(request.execute_sql(statement, request.path_parameters["batch_id"])[0])


def test_case(cluster):
    def send_traffic():
        for index in range(1, 7):
            cluster.send_request("sorted", "GET", f"/orders?limit={index + 2}")
            cluster.send_request("array", "GET", f"/batches/{index}")

    run_setup(cluster, send_traffic)
    cluster.start_shadow_or_exit()
    send_traffic()
    outcomes = {label: dict(counter) for label, counter in cluster.replay_traffic("v1").items()}
    exit_with_result({key: {"match": 6} for key in outcomes}, outcomes)


case.run_test(test_case, starts_shadow=False)
