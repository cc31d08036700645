"""VERIFY-6: a named database that briefly lacked a key fails each later gate, and `status` has no problem.

Trigger:  `billing` shares production's server. It has a table without a key during one cut, which is then dropped.
Expected: `status` has a problem until `billing` is followed again. A later run of production's own version passes.
Actual:   `status` exits with 0, `billing` stays copied until `interval` has passed, and the gate fails.
Cause:    `select_databases` (crates/snapshot/src/generator/server.rs) sets `refused_at` only if it selects no database.
Control:  The table has a primary key.

It needs psycopg2.
"""

import json
import time

from node_cluster import IS_CONTROL_RUN, Case, Cluster, wait_until

case = Case(
    schema="""
    CREATE TABLE accounts (id int PRIMARY KEY);
    INSERT INTO accounts VALUES (1);
    CREATE DATABASE billing;
    \\connect billing
    CREATE TABLE invoices (id int PRIMARY KEY);
    """,
    policy="""
    inbound."GET /accounts".keep = ["response.id"]
    table.accounts.keep = ["id"]
    table."billing:public.invoices".keep = ["id"]
    """,
    settings={"database.snapshot.min_interval": '"2s"', "replay.candidate": '"v1"'},
)
case.add_route("GET /accounts")(lambda request: dict(request.execute_sql("TABLE accounts")[0]))


def add_named_database(cluster: Cluster) -> None:
    section, url = "database.postgresql.billing", cluster.database_url.rsplit("/", 1)[0]
    case.settings[f"{section}.source_url"] = json.dumps(f"{url}/billing")
    case.settings[f"{section}.addresses"] = json.dumps([f"127.0.0.1:{cluster.ports['database']}"])


def check_gate(cluster: Cluster) -> tuple[object, object]:
    key = "PRIMARY KEY" * IS_CONTROL_RUN
    cluster.execute_sql(
        f"\\connect billing\nCREATE TABLE backups (id int {key}); INSERT INTO backups VALUES (1)"
    )
    wait_until(lambda: len(cluster.list_generations()) > 1, "the second generation", 90, 0.5)
    cluster.execute_sql("\\connect billing\nDROP TABLE backups")
    time.sleep(6)
    wait_until(lambda: cluster.call_command("status").returncode == 0, "a healthy `status`", 60, 1)
    cluster.start_run()
    for _ in range(12):
        cluster.send_request("read", "GET", "/accounts")
    cluster.finish_run()
    return {"gate_exit_status": 0}, {"gate_exit_status": cluster.check_gate()}


case.run_test(check_gate, add_named_database)
