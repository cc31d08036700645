"""USER-14: new rows that are returned in the order of their random UUID keys make production's
own version a mismatch.

docs/comparison.md: for "an array whose order varies" the candidate must have "the same
elements".
Trigger: `POST /orders` inserts 8 lines with `gen_random_uuid()` keys and returns them with
`ORDER BY id`, as an ORM that orders by the primary key does. Candidate and control are the same
program.
Expected: no mismatch.
Actual: every request is a mismatch in `body.lines[].id`.
Cause: `find_first_moved` (crates/diff/src/walk.rs:266) recognizes a new order only if the
elements are equal, and new keys never are, so the array is not learned as unordered. At each
index the rows' keys are then mapped to other counterparts, which `is_conforming`
(crates/diff/src/profile/noise.rs:127, `has_other_counterpart`) rejects.
--control: `ORDER BY product_id`.
"""

from cluster import IS_CONTROL
from user_cluster import Case

case = Case(
    schema="""
CREATE TABLE orders (id serial PRIMARY KEY);
CREATE TABLE order_lines (id uuid PRIMARY KEY DEFAULT gen_random_uuid(), order_id int REFERENCES orders, product_id int);
""",
    policy="""
[inbound."POST /orders"]
keep = ["request.product_ids", "response.lines.id", "response.lines.product_id"]
[table."*"]
keep = ["id", "order_id", "product_id"]
""",
)


@case.add_route("POST /orders")
def create_order(request):
    order_id = request.execute_sql("INSERT INTO orders DEFAULT VALUES RETURNING id")[0]["id"]
    request.execute_sql(
        "INSERT INTO order_lines (order_id, product_id) SELECT %s, unnest(%s)",
        order_id,
        request.parse_json()["product_ids"],
    )
    sort_column = "product_id" if IS_CONTROL else "id"
    return {
        "lines": request.execute_sql(
            f"SELECT id::text, product_id FROM order_lines WHERE order_id = %s ORDER BY {sort_column}",
            order_id,
        )
    }


def test_case(cluster):
    for first_id in range(100, 160, 10):
        cluster.send_request(
            "order", "POST", "/orders", {"product_ids": list(range(first_id, first_id + 8))}
        )
    cluster.check_own_version()


case.run_test(test_case)
