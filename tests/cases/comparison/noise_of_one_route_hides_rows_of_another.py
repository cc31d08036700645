"""USER-18: without a change log, a column that is random on one route hides wrong values on
every other route.

docs/comparison.md: noise is measured "for each route", and the loosened check applies to the
requests "of a route".
Trigger: `POST /spins` credits a random bonus to `credits.amount`. `POST /refunds` credits the
requested amount, and the candidate adds 10 to it. The run is live, and
`database.snapshot.method` is "copy", as it is whenever `wal_level` is not `logical`.
Expected: every refund is a mismatch, and `report --check` exits with 1.
Actual: every refund is a match, and `report --check` exits with 0.
--control: the bonus goes to another table.
"""

import random
import time

from cluster import IS_CONTROL, wait_until
from user_cluster import Case, exit_with_result

case = Case(
    settings={"database.snapshot.method": '"copy"', "replay.candidate": '"v2"'},
    schema="""
CREATE TABLE credits (id serial PRIMARY KEY, customer_id int, amount int);
CREATE TABLE bonuses (LIKE credits INCLUDING ALL);
""",
    policy="""
[inbound."POST /spins"]
keep = ["request.customer_id"]
[inbound."POST /refunds"]
keep = ["request.customer_id", "request.amount"]
[table."*"]
keep = ["id", "customer_id", "amount"]
""",
)


@case.add_route("POST /spins")
def credit_bonus(request):
    request.execute_sql(
        f"INSERT INTO {'bonuses' if IS_CONTROL else 'credits'} (customer_id, amount) VALUES (%s, %s)",
        request.parse_json()["customer_id"],
        random.randrange(100, 1000),
    )
    return {}


@case.add_route("POST /refunds")
def credit_refund(request):
    body = request.parse_json()
    request.execute_sql(
        "INSERT INTO credits (customer_id, amount) VALUES (%s, %s)",
        body["customer_id"],
        body["amount"] + 10 * request.is_regressed,
    )
    return {}


def test_case(cluster):
    for customer_id in range(7100, 7112):
        cluster.send_request("spin", "POST", "/spins", {"customer_id": customer_id})
    wait_until(
        lambda: len(cluster.run_command("report", "--format", "jsonl").splitlines()) == 12,
        "the verdicts of the spins",
        180,
    )
    for customer_id in range(7200, 7212):
        cluster.send_request(
            "refund", "POST", "/refunds", {"customer_id": customer_id, "amount": 450}
        )
        time.sleep(0.1)
    outcomes = cluster.replay_traffic("v2")
    exit_with_result(
        {"mismatch": 12, "gate_exit_status": 1},
        {**outcomes["refund"], "gate_exit_status": cluster.run_gate()},
    )


case.run_test(test_case)
