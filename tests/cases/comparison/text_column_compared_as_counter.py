"""USER-1: an UPDATE of a text column is compared as a counter's increment.

Trigger: the old and the new value of a `text` column consist of digits. The candidate drops the
leading zero of a ZIP code ("02134" becomes "2134"), or the trailing zero of a version ("1.10"
becomes "1.1").
Expected: every request is a mismatch, and `report --check` exits with 1.
Actual: every request is a match, and `report --check` exits with 0.
Cause: `has_other_value` in crates/diff/src/channel/rows/mod.rs:235-238 calls
`compute_increment` for every column type, and `Decimal::parse` (crates/diff/src/value.rs:136)
drops leading and trailing zeros, so that both increments are equal.
--control: the old values are NULL, so that there is no increment.
"""

from cluster import IS_CONTROL
from user_cluster import Case

OLD_VALUES = "NULL, NULL" if IS_CONTROL else "'90210', '1.9'"
case = Case(
    schema=f"""
CREATE TABLE stores (id int PRIMARY KEY, zip text, app_version text);
INSERT INTO stores SELECT id, {OLD_VALUES} FROM generate_series(1, 12) id;
""",
    policy="""
[inbound."PUT /stores/{store_id}/zip"]
keep = ["path.store_id"]
[inbound."PUT /stores/{store_id}/version"]
keep = ["path.store_id", "request.app_version"]
[table.stores]
keep = ["id", "app_version"]
""",
)


@case.add_route("PUT /stores/{store_id}/zip")
def update_zip(request):
    zip_code = request.parse_json()["zip"]
    stored_value = str(int(zip_code)) if request.is_regressed else zip_code
    request.execute_sql(
        "UPDATE stores SET zip = %s WHERE id = %s",
        stored_value,
        request.path_parameters["store_id"],
    )
    return {}


@case.add_route("PUT /stores/{store_id}/version")
def update_version(request):
    version = request.parse_json()["app_version"]
    stored_value = str(float(version)) if request.is_regressed else version
    request.execute_sql(
        "UPDATE stores SET app_version = %s WHERE id = %s",
        stored_value,
        request.path_parameters["store_id"],
    )
    return {}


def test_case(cluster):
    for store_id in range(1, 13):
        cluster.send_request(
            "zip", "PUT", f"/stores/{store_id}/zip", {"zip": f"021{store_id + 30}"}
        )
        cluster.send_request(
            "version", "PUT", f"/stores/{store_id}/version", {"app_version": "1.10"}
        )
    cluster.check_regression()


case.run_test(test_case)
