"""ONBOARD-10: under an unedited draft, a kept text column stores any text once production has dropped its check.

Trigger:  a check lists the labels of `orders.status`. A migration drops it, and the service then writes a name there.
Expected: the name is tokenized.
Actual:   the column has no type, so the next generation has the name.
Baseline: `shipments.status` has the same labels, and never had a check.
"""

from baseline_checks import check_stored_values, select_variants
from drafted_policy import start_with_draft
from user_cluster import Case

NAMES = select_variants(baseline="Morwenna Tregarthen", dropped_check="Zebediah Quillfeather")
TABLES = {"baseline": "shipments", "dropped_check": "orders"}
case = Case(
    policy="",
    schema="""
CREATE TABLE orders (id serial PRIMARY KEY, status text CHECK (status IN ('pending', 'delivered')));
INSERT INTO orders (status) SELECT (ARRAY['pending', 'delivered'])[1 + i % 2] FROM generate_series(1, 40) AS i;
CREATE TABLE shipments (id serial PRIMARY KEY, status text);
INSERT INTO shipments (status) SELECT status FROM orders;
""",
)


def test_case(cluster):
    start_with_draft(cluster, "--database")
    cluster.execute_sql("ALTER TABLE orders DROP CONSTRAINT orders_status_check")
    for label, name in NAMES.items():
        cluster.execute_sql(f"INSERT INTO {TABLES[label]} (status) VALUES ('{name}')")
    cluster.run_command("snapshot", "create")
    check_stored_values(cluster, NAMES)


case.run_test(test_case, starts_shadow=False)
