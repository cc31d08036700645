"""REDRAFT-6: an `accept` rule no longer applies to a field whose name has a value of `environment`.

Trigger: the candidate writes one more row, to the table that `LEDGER_TABLE` names. A rule with `kind = "extra"`
accepts that table's rows.
Expected: the gate passes (docs/reports.md), as in the previous release.
Actual: the verdict names the field `${LEDGER_TABLE}`, the rule does not match it, and the gate fails.
Cause: `add_difference` (crates/diff/src/differences.rs) scrubs the field of an extra or refused effect, which now
hides the values of `environment`. The report matches rules against the stored field.
--control: the table's name is a constant of the service.
"""

import os

from cluster import IS_CONTROL
from user_cluster import Case, exit_with_result

TABLE_NAME = "loyalty_ledger_v2"
case = Case(
    policy=f'[inbound."POST /quotes"]\n[table.{TABLE_NAME}]\nkeep = ["id", "points"]\n',
    schema=f"CREATE TABLE {TABLE_NAME} (id serial PRIMARY KEY, points int);",
    environment={} if IS_CONTROL else {"LEDGER_TABLE": TABLE_NAME},
    settings={
        "compare.rule": f'[{{ action = "accept", field = "*{TABLE_NAME}*", kind = "extra", '
        'reason = "A new feature" }]'
    },
)


@case.add_route("POST /quotes")
def create_quote(request):
    if request.is_regressed:
        table_name = os.environ.get("LEDGER_TABLE", TABLE_NAME)
        request.execute_sql(f"INSERT INTO {table_name} (points) VALUES (5)")
    return {}


def test_case(cluster):
    for _ in range(12):
        cluster.send_request("quote", "POST", "/quotes")
    cluster.replay_traffic("v2")
    print(cluster.run_command("report", "--check"))
    exit_with_result({"gate_exit_status": 0}, {"gate_exit_status": cluster.run_gate()})


case.run_test(test_case)
