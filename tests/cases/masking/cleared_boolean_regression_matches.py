"""GROUP-2: a candidate that always answers `false` for a boolean matches, despite a control.

Trigger:  production answers {"is_refrigerated": true} from a boolean column that no rule names. The
          candidate always answers false. The run has a control.
Expected: no regressed request matches, or the gate fails.
Actual:   every request matches, and the gate passes.
Cause:    `Cursor::clears_booleans` (crates/masking/src/policy/cursor.rs) stores false in the capture
          and in the snapshot, so all three sides agree.
Control:  the field is named `is_active`.
"""

from cluster import IS_CONTROL
from database_cluster import DatabaseCase

FIELD = "is_active" if IS_CONTROL else "is_refrigerated"
REQUEST_COUNT = 12
case = DatabaseCase(
    schema=f"CREATE TABLE products (id int PRIMARY KEY, {FIELD} bool);"
    "INSERT INTO products SELECT generate_series(1, 20), true;",
    policy='[inbound."GET /products/{id}"]\nkeep = ["path.id", "response.id"]\n'
    '[table.products]\nkeep = ["id"]\n',
)


@case.add_route("GET /products/{id}")
def get_product(request):
    [row] = request.execute_sql(
        "SELECT * FROM products WHERE id = %s", request.path_parameters["id"]
    )
    return {"id": row["id"], FIELD: row[FIELD] and not request.is_regressed}


def test_case(cluster):
    for product_id in range(1, REQUEST_COUNT + 1):
        cluster.send_request("read", "GET", f"/products/{product_id}")
    outcomes = cluster.replay_traffic("v2")["read"]
    gate_status, _ = cluster.check_gate()
    report = cluster.run_command("report")
    print(report)
    is_reported = outcomes["match"] == 0 or "cleared_boolean" in report
    return (
        is_reported and gate_status == 1,
        f"expected: a failed gate; actual: {dict(outcomes)}, gate exit status {gate_status}",
    )


case.run_test(test_case)
