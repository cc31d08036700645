"""REDRAFT-4: a draft gives a column the type `number` and the parameter that is looked up in it the type `label`.

Trigger: the first 1,000 rows of `products` have a numeric `sku`, and newer rows have one like `PZ-21001`. The
sampled requests have both kinds. The policy is the unedited draft.
Expected: MASKING-1, a value has one masked form in captures and in the snapshot. Production's own version
matches, as in the previous release.
Actual: the capture keeps `PZ-21001` and the snapshot tokenizes it. Both sides answer 404, so no verdict is
conclusive. `policy check` reports nothing.
Cause: `declare_types` (crates/audit/src/suggest/value_types.rs) spreads `label` over foreign keys and identifier
names before it adds the joins by value to `groups`.
--control: the newer rows are within the sample.
"""

from cluster import IS_CONTROL, Response
from drafted_policy import start_with_draft, write_har
from user_cluster import Case, exit_with_result

OLD_ROW_COUNT = 100 if IS_CONTROL else 1000
case = Case(
    policy="",
    schema=f"""
CREATE TABLE products (id serial PRIMARY KEY, sku text UNIQUE, price_cents int);
INSERT INTO products (sku, price_cents) SELECT 20000 + i, 500 + i FROM generate_series(1, {OLD_ROW_COUNT}) AS i;
INSERT INTO products (sku, price_cents) SELECT 'PZ-' || 21000 + i, 900 + i FROM generate_series(1, 20) AS i;
""",
)


@case.add_route("POST /quotes")
def create_quote(request):
    statement = "SELECT price_cents FROM products WHERE sku = %s"
    rows = request.execute_sql(statement, request.parse_json()["sku"])
    if not rows:
        return Response({}, 404)
    return {"price_cents": rows[0]["price_cents"]}


def test_case(cluster):
    new_skus = [f"PZ-{21000 + index}" for index in range(1, 11)]
    sampled_skus = [str(20000 + index) for index in range(1, 31)] + new_skus
    write_har(cluster, [("POST", "/quotes", {"sku": sku}) for sku in sampled_skus])
    start_with_draft(cluster, "--har", "sample.har", "--database")
    for sku in new_skus:
        cluster.send_request("quote", "POST", "/quotes", {"sku": sku})
    outcomes = dict(cluster.replay_traffic("v1")["quote"])
    exit_with_result({"match": 10}, outcomes)


case.run_test(test_case, starts_shadow=False)
