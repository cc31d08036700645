"""A service whose correct v2 fills the added table `order_totals` with each order, and reads it by key."""

from baseline_checks import configure_migration
from user_cluster import Case

MAX_BODY_BYTES = 4096
case = Case(
    'shared.keep = ["path.id", "body.total_cents"]\ninbound."* /orders/{id}" = {}\n'
    'table.orders.keep = ["id", "total_cents"]',
    {
        **configure_migration("CREATE TABLE order_totals (id int PRIMARY KEY, total_cents int)"),
        "capture.max_body_bytes": MAX_BODY_BYTES,
        "compare.rule": '[{ action = "accept", field = "*order_totals*", reason = "A new table" }]',
    },
    schema="CREATE TABLE orders (id int PRIMARY KEY, total_cents int)",
)


@case.add_route("PUT /orders/{id}")
def create_order(request):
    tables, order_id = (
        ["orders", "order_totals"][: 1 + request.is_regressed],
        int(request.path_parameters["id"]),
    )
    request.execute_sql(";".join(f"INSERT INTO {name} VALUES ({order_id}, 850)" for name in tables))
    return {}


@case.add_route("GET /orders/{id}")
def get_order(request):
    table = "order_totals" if request.is_regressed else "orders"
    query = f"SELECT max(total_cents) AS total_cents FROM {table} WHERE id = %s"
    return request.execute_sql(query, request.path_parameters["id"])[0]


def send_order(cluster, order_id, session, is_dropped=False):
    """Create an order. With `is_dropped`, its body is too large to be copied."""
    body = {"note": "x" * 2 * MAX_BODY_BYTES * is_dropped}
    label = "dropped" if is_dropped else "unaffected"
    cluster.send_request(label, "PUT", f"/orders/{order_id}", body, session=session)
