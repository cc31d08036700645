"""VERDICT-5: accepting a new audit row turns a tenfold refund into a match.

Trigger: the candidate intentionally inserts an audit row in POST /login, and an `accept` rule
covers `audits insert`. Later in the session, POST /complaints refunds 5000 instead of 500 if
another service has marked the order as late since the snapshot.
Expected: POST /complaints is a mismatch in refunds.amount, as it is without the audit row.
Actual: every request is a match, and `report --check` exits with 0.
--control: the candidate inserts no audit row.
"""

import contextlib
import time

from cluster import IS_CONTROL
from verdict_cluster import Case

case = Case(
    settings={
        "replay.candidate": '"v2"',
        "compare.rule": '[{ action = "accept", field = "audits insert", reason = "v2 audits logins" }]',
    },
    schema="""
CREATE TABLE audits (id serial PRIMARY KEY, order_id int);
CREATE TABLE refunds (id serial PRIMARY KEY, order_id int, amount int);
CREATE TABLE orders (id int PRIMARY KEY, state text);
INSERT INTO orders SELECT n, 'new' FROM generate_series(7300, 7399) n;
""",
    policy="""
[shared]
keep = ["request.order_id"]
[inbound."POST /login"]
[inbound."POST /complaints"]
[table."*"]
keep = ["id", "order_id", "amount", "state"]
""",
)


@case.add_route("POST /login")
def create_login(request):
    if request.is_regressed and not IS_CONTROL:
        request.execute_sql(
            "INSERT INTO audits (order_id) VALUES (%s)", request.parse_json()["order_id"]
        )
    return {}


@case.add_route("POST /complaints")
def create_complaint(request):
    order_id = request.parse_json()["order_id"]
    if (
        request.execute_sql("SELECT state FROM orders WHERE id = %s", order_id)[0]["state"]
        == "late"
    ):
        request.execute_sql(
            "INSERT INTO refunds (order_id, amount) VALUES (%s, %s)",
            order_id,
            5000 if request.is_regressed else 500,
        )
    return {"received": True}


def test_case(cluster):
    import psycopg2

    with contextlib.closing(psycopg2.connect(cluster.database_url)) as dispatch_service:
        dispatch_service.autocommit = True
        for order_id in range(7300, 7312):
            cluster.send_request(
                "unaffected",
                "POST",
                "/login",
                {"order_id": order_id},
                session=f"customer{order_id}",
            )
            dispatch_service.cursor().execute(
                "UPDATE orders SET state = 'late' WHERE id = %s", (order_id,)
            )
            time.sleep(0.1)
            cluster.send_request(
                "complaint",
                "POST",
                "/complaints",
                {"order_id": order_id},
                session=f"customer{order_id}",
            )
    return cluster.check_regression()


case.run_test(test_case)
