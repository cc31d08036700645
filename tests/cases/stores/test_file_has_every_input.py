"""A test file has each kind of input that a request can use.

Trigger:  a quote adds up a row of a named database that another writer has changed, a Redis key, a
          context-free call, a call without context, and a value that the process remembers from the
          session's previous request. v2 adds one. Another route needs a private database.
Expected: without the cluster, v1 matches in every request, and v2's quote is a mismatch.
"""

import contextlib
import json
import os
import shutil

import psycopg2

from cluster import Request, stop_process
from store_fixture import connect_redis, create_case, run_case
from user_cluster import UserCluster, exit_with_result

case = create_case(
    """
    shared.keep = ["request.tip", "response.amount"]
    inbound."POST /tips" = {}
    inbound."GET /quote" = {}
    inbound."GET /summary" = {}
    outbound."GET 127.0.0.1/rate" = {}
    outbound."GET 127.0.0.1/tax" = {}
    table."*".keep = ["id", "amount"]
    redis."fee".keep = ["value"]
    """,
    has_redis=True,
    settings={"capture.context_free_routes": '["GET /rate"]', "replay.candidate": '"v2"'},
    schema="""
    CREATE TABLE refunds (id int PRIMARY KEY, amount int);
    INSERT INTO refunds VALUES (1, 30);
    CREATE DATABASE billing;
    \\c billing
    CREATE TABLE prices (id int PRIMARY KEY, amount int);
    INSERT INTO prices VALUES (1, 500);
    """,
)
tips_by_session: dict[str, int] = {}


def execute_billing_sql(url: str, statement: str) -> int:
    with contextlib.closing(psycopg2.connect(url, dbname="billing")) as connection, connection:
        cursor = connection.cursor()
        cursor.execute(statement)
        return cursor.fetchone()[0]


@case.add_provider_route("GET /rate")
@case.add_provider_route("GET /tax")
def get_amount(request: Request) -> dict:
    return {"amount": len(request.handler.path)}


@case.add_route("POST /tips")
def remember_tip(request: Request) -> dict:
    tips_by_session[request.headers["x-session"]] = request.parse_json()["tip"]
    return {}


@case.add_route("GET /quote")
def get_quote(request: Request) -> dict:
    amount = execute_billing_sql(os.environ["DATABASE_URL"], "SELECT amount FROM prices")
    amount += len(connect_redis().get("fee")) + tips_by_session[request.headers["x-session"]]
    for path in ("/rate", "/tax"):
        amount += request.call_provider("GET", path, propagates_baggage=False).parse_json()[
            "amount"
        ]
    return {"amount": amount + request.is_regressed}


@case.add_route("GET /summary")
def get_summary(request: Request) -> dict:
    statement = "CREATE TEMPORARY TABLE copy AS TABLE refunds; SELECT amount FROM copy"
    return request.execute_sql(statement)[0]


def prepare_production(cluster: UserCluster) -> None:
    connect_redis().set("fee", "250")
    address = f"127.0.0.1:{cluster.ports['database']}"
    with (cluster.directory / "shadowtee.toml").open("a") as file:
        file.write(
            f'database.postgresql.billing.source_url = "postgres://postgres@{address}/billing"\n'
        )
        file.write(f'database.postgresql.billing.addresses = ["{address}"]\n')


def count_verdicts(cluster: UserCluster, candidate: str) -> dict:
    report = json.loads(cluster.run_command("test", "sample", "--candidate", candidate, "--json"))
    print(f"{candidate}: {report['gate']['reasons']}")
    return {kind: count for kind, count in report["verdicts"].items() if count}


def test_case(cluster: UserCluster) -> None:
    execute_billing_sql(cluster.database_url, "UPDATE prices SET amount = 700 RETURNING amount")
    cluster.send_request("tip", "POST", "/tips", {"tip": 40}, session="customer")
    cluster.send_request("quote", "GET", "/quote", session="customer")
    cluster.send_request("summary", "GET", "/summary")
    cluster.replay_traffic("v2")
    print(cluster.run_command("export", "--sample", "2", "--output", "sample"))
    stop_process(cluster.shadow_process)
    (cluster.directory / "masking.key").unlink()
    shutil.rmtree(cluster.directory / "data")
    actual = [count_verdicts(cluster, candidate) for candidate in ("v1", "v2")]
    exit_with_result([{"match": 3}, {"match": 2, "mismatch": 1}], actual)


run_case(case, test_case, prepare_production)
