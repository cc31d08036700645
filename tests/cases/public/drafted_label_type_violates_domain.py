"""REDRAFT-2: a drafted type tokenizes a label that a constraint requires, which ends the change log.

Trigger: `orders.status` has a domain whose check lists `Pending`, `Delivered` and `On Hold`. No sampled order is
on hold, and a later one is. The policy is the unedited draft.
Expected: a schema's labels have no type (docs/masking.md), the label is kept, and the change log continues, as
in the previous release.
Actual: the draft gives the column the type `label`, which tokenizes `On Hold`. The token violates the domain,
the follower diverges, and each later generation fails on that row. `policy check` of the draft has no error.
Cause: `find_value_type` (crates/audit/src/suggest/value_types.rs) omits the type only for `has_enumeration`,
which `classify_column` sets for an enum type and for a table's check with `= ANY` on one column.
--control: the same check is on the table.
"""

import time

from cluster import IS_CONTROL
from drafted_policy import start_with_draft, write_har
from user_cluster import Case, exit_with_result

LABELS = "('Pending', 'Delivered', 'On Hold')"
STATUS_TYPE = f"text CHECK (status IN {LABELS})" if IS_CONTROL else "order_status"
case = Case(
    policy="",
    schema=f"""
CREATE DOMAIN order_status AS text CHECK (VALUE IN {LABELS});
CREATE TABLE orders (id serial PRIMARY KEY, email text, status {STATUS_TYPE});
INSERT INTO orders (status) SELECT (ARRAY['Pending', 'Delivered'])[1 + i % 2] FROM generate_series(1, 40) AS i;
""",
)
case.add_route("GET /health")(lambda request: {})


def test_case(cluster):
    write_har(cluster, [("GET", "/health", None)])
    start_with_draft(cluster, "--har", "sample.har", "--database")
    cluster.execute_sql("UPDATE orders SET status = 'On Hold' WHERE id = 7")
    time.sleep(15)
    status = cluster.run_command("status")
    print(status.partition("Problems")[2].strip())
    exit_with_result({"has_log_ended": False}, {"has_log_ended": "change log has ended" in status})


case.run_test(test_case, starts_shadow=False)
