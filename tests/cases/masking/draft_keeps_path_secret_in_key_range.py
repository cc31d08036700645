"""ROUTE-3: a draft keeps a secret in a path if it is in the range of its table's keys.

Trigger:  `GET /lockers/{pin}` finds a locker by a PIN of 6 digits, whose column is not unique. The table's serial
          keys cover that range.
Expected: the PIN is tokenized in the path, as it is in its column.
Actual:   the draft takes the segment for the table's key, and the capture has the PIN.
Baseline: `GET /cabinets/{pin}`, whose table has small keys.
"""

from baseline_checks import check_variants, select_variants
from drafted_policy import start_with_draft, write_har
from stored_values import finish_run
from user_cluster import Case

TABLES = select_variants(baseline="cabinets", key_range="lockers")
PINS = [100_003 + index * 7_919 for index in range(21)]
case = Case(
    policy="",
    schema=f"""
CREATE TABLE cabinets (id serial PRIMARY KEY, pin text);
INSERT INTO cabinets (pin) SELECT unnest(ARRAY{PINS});
CREATE TABLE lockers (id serial PRIMARY KEY, pin text);
INSERT INTO lockers SELECT id * 15000, pin FROM cabinets;
SELECT setval('lockers_id_seq', 315000);
""",
)
case.add_route("GET /{table}/{pin}")(lambda request: {"status": "active"})


def test_case(cluster):
    targets = [f"/{table}/{pin}" for table in TABLES.values() for pin in PINS[1:]]
    write_har(cluster, [("GET", target, None) for target in targets])
    start_with_draft(cluster, "--har", "sample.har", "--database")
    for label, table in TABLES.items():
        cluster.send_request(label, "GET", f"/{table}/{PINS[0]}")
    captures = str(finish_run(cluster))
    check_variants(
        {label: {"is_stored": f"/{it}/{PINS[0]}" in captures} for label, it in TABLES.items()},
        {"is_stored": False},
    )


case.run_test(test_case, starts_shadow=False)
