"""STORE-2: in a named database, a wrong update of a row that another session inserted since the
snapshot is a match.

Trigger: `invoices` is in `[database.postgresql.billing]`. A customer creates an invoice, and a
payment webhook updates it. v2 records a hundredth of the paid amount.
--control: `invoices` is in the unnamed database.
"""

import contextlib
import json
import os
import time

import psycopg2

from cluster import IS_CONTROL
from store_fixture import IS_REGRESSED, count_outcomes, create_case, run_case
from user_cluster import HarnessError, exit_with_result

INVOICE_IDS, TABLE = (
    range(100, 112),
    "CREATE TABLE invoices (id int PRIMARY KEY, paid_cents int);\n",
)
case = create_case(
    """
shared.keep = ["request.id", "request.cents"]
inbound."POST /invoices" = {}
inbound."POST /payments" = {}
table."*".keep = ["id", "paid_cents"]
""",
    schema=f"{TABLE}CREATE DATABASE billing;\n\\c billing\n{TABLE}",
)


def execute_sql(statement, *parameters):
    with (
        contextlib.closing(
            psycopg2.connect(
                os.environ["DATABASE_URL"], dbname="postgres" if IS_CONTROL else "billing"
            )
        ) as connection,
        connection,
    ):
        connection.cursor().execute(statement, parameters)


@case.add_route("POST /invoices")
def create_invoice(request):
    execute_sql("INSERT INTO invoices VALUES (%s, 0)", request.parse_json()["id"])
    return {}


@case.add_route("POST /payments")
def record_payment(request):
    payment = request.parse_json()
    execute_sql(
        "UPDATE invoices SET paid_cents = %s WHERE id = %s",
        payment["cents"] // (100 if IS_REGRESSED else 1),
        payment["id"],
    )
    return {}


def add_named_database(cluster):
    address = f"127.0.0.1:{cluster.ports['database']}"
    with (cluster.directory / "shadowtee.toml").open("a") as file:
        file.write(
            f'database.postgresql.billing = {{ source_url = "postgres://postgres@{address}/billing", addresses = {json.dumps([address])} }}\n'
        )


def test_case(cluster):
    for invoice_id in INVOICE_IDS:
        cluster.send_request("invoice", "POST", "/invoices", {"id": invoice_id})
    time.sleep(1)
    for invoice_id in INVOICE_IDS:
        cluster.send_request("payment", "POST", "/payments", {"id": invoice_id, "cents": 2500})
    if count_outcomes(cluster.replay_traffic("v1")) != {"match": 2 * len(INVOICE_IDS)}:
        raise HarnessError("the unchanged version does not match on every request")
    outcomes = cluster.replay_traffic("v2")
    exit_with_result(
        {"match": 0, "gate_exit_status": 1},
        {"match": outcomes["payment"]["match"], "gate_exit_status": cluster.run_gate()},
    )


run_case(case, test_case, add_named_database)
