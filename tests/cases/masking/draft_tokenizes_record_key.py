"""ISSUER-2: a draft tokenizes the ID of `/posts/{id}` but keeps `posts.id`, so no read is compared.

Trigger: `posts` has 150,000 rows, and users read the newest ones.
VARIANT=long: `/orders/{id}`, whose table's IDs have grown from 7 to 8 digits.
VARIANT=plural: `/categories/{id}`, with Django's table `shop_category` and IDs of 8 digits.
Expected: the unchanged version matches with the unedited draft.
--control: the collection is `products`, with IDs of up to 6 digits.
"""

import os

from cluster import IS_CONTROL, Response
from drafted_policy import start_with_draft, write_har
from user_cluster import Case, exit_with_result

VARIANT = "control" if IS_CONTROL else os.environ.get("VARIANT") or "posts"
COLLECTION, TABLE, FIRST_ID = {
    "posts": ("posts", "posts", 1),
    "long": ("orders", "orders", 9_860_000),
    "plural": ("categories", "shop_category", 10_000_000),
    "control": ("products", "products", 1),
}[VARIANT]
LAST_ID = FIRST_ID + 150_000
case = Case(
    policy="",
    schema=f"""CREATE TABLE {TABLE} (id bigserial PRIMARY KEY, status text);
INSERT INTO {TABLE} SELECT id, 'active' FROM generate_series({FIRST_ID}, {LAST_ID}) id; ANALYZE;""",
    environment={"VARIANT": VARIANT},
)


@case.add_route(f"GET /{COLLECTION}/{{id}}")
def get_record(request):
    statement = f"SELECT status FROM {TABLE} WHERE id = %s"
    rows = request.execute_sql(statement, request.path_parameters["id"])
    return dict(rows[0]) if rows else Response({}, 404)


def test_case(cluster):
    write_har(cluster, [("GET", f"/{COLLECTION}/{LAST_ID - index}", None) for index in range(40)])
    start_with_draft(cluster, "--har", "sample.har", "--database")
    for index in range(40, 70):
        assert cluster.send_request("read", "GET", f"/{COLLECTION}/{LAST_ID - index}").status == 200
    outcomes = cluster.replay_traffic("v1")["read"]
    exit_with_result({"match": 30, "gate": 0}, {**outcomes, "gate": cluster.run_gate()})


case.run_test(test_case, starts_shadow=False)
