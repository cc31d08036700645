"""ENDURANCE-2: replacing a view ends the change log until the next generation.

Trigger:  production replaces a view that no route uses twice within `min_interval`. Another writer then updates a row.
Expected: a read of that row matches.
Actual:   it is inconclusive.
Baseline: after the first replacement, which causes a generation at once.
"""

import time

from baseline_checks import check_outcome, select_labels
from cluster import wait_until
from database_cluster import DatabaseCase

case = DatabaseCase(
    'inbound."GET /balance".keep = ["body.balance"]\ntable.accounts.keep = ["id", "balance"]',
    "CREATE TABLE accounts (id int PRIMARY KEY, balance int); INSERT INTO accounts VALUES (7100, 0);"
    "CREATE VIEW limits AS SELECT 0 AS max_balance",
)
case.add_route("GET /balance")(
    lambda request: request.execute_sql("SELECT balance FROM accounts")[0]
)


def test_case(cluster):
    for number, label in enumerate(select_labels("second_replacement"), 1):
        cluster.execute_in_production(
            f"CREATE OR REPLACE VIEW limits AS SELECT {number} AS max_balance"
        )
        wait_until(lambda: len(cluster.list_generations()) > 1, "the second generation")
        time.sleep(5)
        cluster.execute_in_production("UPDATE accounts SET balance = balance + 33")
        cluster.send_request(label, "GET", "/balance")
    check_outcome(cluster, "match", "v1")


case.run_test(test_case)
