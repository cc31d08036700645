"""REDRAFT-3: a draft keeps an enum column's label and tokenizes the same label in the response.

Trigger: `orders.status` is an enum with `Pending`, `Delivered` and `On Hold`. No sampled response has `On Hold`.
The policy is the unedited draft.
Expected: MASKING-1, a value has one masked form in captures and in the snapshot. Production's own version matches
for orders on hold, as in the previous release.
Actual: the column has no type and `response.status` has the type `label`, so the capture has a token where the
control answers `On Hold`.
Cause: `declare_types` (crates/audit/src/suggest/value_types.rs) removes a type only from a foreign key whose other
column has none, and not from the fields that share an untyped column's name or values.
--control: the label is `OnHold`.
"""

from cluster import IS_CONTROL
from drafted_policy import start_with_draft, write_har
from user_cluster import Case, exit_with_result

LABEL = "OnHold" if IS_CONTROL else "On Hold"
case = Case(
    policy="",
    schema=f"""
CREATE TYPE order_status AS ENUM ('Pending', 'Delivered', '{LABEL}');
CREATE TABLE orders (id serial PRIMARY KEY, email text, status order_status);
INSERT INTO orders (status)
SELECT (ARRAY['Pending', 'Delivered'])[1 + i % 2]::order_status FROM generate_series(1, 30) AS i;
INSERT INTO orders (status) SELECT '{LABEL}' FROM generate_series(1, 10);
""",
)


@case.add_route("GET /orders/{id}")
def get_order(request):
    statement = "SELECT id, status FROM orders WHERE id = %s"
    return dict(request.execute_sql(statement, request.path_parameters["id"])[0])


def test_case(cluster):
    write_har(cluster, [("GET", f"/orders/{order_id}", None) for order_id in range(1, 31)])
    start_with_draft(cluster, "--har", "sample.har", "--database")
    for order_id in range(31, 41):
        cluster.send_request("order", "GET", f"/orders/{order_id}")
    exit_with_result({"match": 10}, dict(cluster.replay_traffic("v1")["order"]))


case.run_test(test_case, starts_shadow=False)
