"""GROUP-2, TOKEN-7: a cleared boolean inside JSON passes the gate if it reaches Redis under another name.

Trigger:  the service copies `details.is_refrigerated`, which no rule names, to a Redis key as `cold` or `dry`.
          v2 always writes `dry`.
Expected: the gate names that field.
Actual:   it does not.
Baseline: the same for the column `is_halved`.
"""

from baseline_checks import (
    CANDIDATE_V2,
    check_variants,
    declare_routes,
    replay_variants,
    select_variants,
)
from store_fixture import IS_REGRESSED, connect_redis, create_case, run_case

FIELD_NAMES = select_variants(baseline="is_halved", json_field="is_refrigerated")
case = create_case(
    'shared.keep = ["body.id"]\ntable.products.keep = ["id"]\nredis."shipment:{id}".keep = ["key.id", "value"]'
    + declare_routes(FIELD_NAMES),
    has_redis=True,
    settings=CANDIDATE_V2,
    schema="CREATE TABLE products (id int PRIMARY KEY, is_halved bool, details jsonb);"
    """INSERT INTO products SELECT generate_series(100, 120), true, '{"is_refrigerated": true}';""",
)


@case.add_route("POST /{label}")
def create_shipment(request):
    product_id = request.parse_json()["id"]
    [row] = request.execute_sql("SELECT * FROM products WHERE id = %s", product_id)
    is_set = (row | row["details"])[FIELD_NAMES[request.path_parameters["label"]]]
    connect_redis().set(f"shipment:{product_id}", "cold" if is_set and not IS_REGRESSED else "dry")
    return {}


def test_case(cluster):
    for product_id, label in enumerate(list(FIELD_NAMES) * 4, 100):
        cluster.send_request(label, "POST", f"/{label}", {"id": product_id})
    replay_variants(cluster)
    gate = cluster.run_command("report", "--check")
    check_variants(
        {label: {"is_named": f"{it} false" in gate} for label, it in FIELD_NAMES.items()},
        {"is_named": True},
    )


run_case(case, test_case)
