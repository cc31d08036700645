"""PURGE-1: after a failover, a session gets verdicts although retention has purged its earlier writes.

Trigger: the candidate stores a wrong fee. Retention purges that request and its verdict while the worker is down.
The session then reads the fee, and production's row hides the wrong value.
Expected: the reads are dropped as `overlay_lost`, as P4 says.
With --control, nothing is purged, and the reads are mismatches.
"""

import json
import time

from node_cluster import IS_CONTROL_RUN, Case, wait_until

READ_COUNT = 3
case = Case(
    policy="""
[inbound."POST /carts"]
[inbound."GET /carts"]
keep = ["response.fee_cents"]
[table.carts]
keep = ["id", "fee_cents"]
""",
    schema="CREATE TABLE carts (id int PRIMARY KEY, fee_cents int);",
    settings={"storage.retention_age": '"1h"'},
)


@case.add_route("POST /carts")
def create_cart(request):
    request.execute_sql("INSERT INTO carts VALUES (7100, %s)", 49 if request.is_regressed else 490)
    return {}


@case.add_route("GET /carts")
def get_cart(request):
    return dict(request.execute_sql("SELECT fee_cents FROM carts")[0])


def get_shard_status(cluster):
    result = cluster.call_command("status", "--json")
    shards = json.loads(result.stdout)["shards"] if result.stdout else []
    # A shard without a leader is null.
    return next(filter(None, shards), {})


def change_retention(cluster, old_age, new_age):
    for name in cluster.logs:
        cluster.stop_node("log", name)
    path = cluster.directory / "shadowtee.toml"
    setting = 'storage.retention_age = "{}"'
    path.write_text(path.read_text().replace(setting.format(old_age), setting.format(new_age)))
    for name in cluster.logs:
        cluster.start_node("log", name)


def test_case(cluster):
    cluster.start_run()
    cluster.send_request("write", "POST", "/carts", {}, session="customer")
    cluster.wait_for_verdicts()
    write_time = time.time_ns()
    cluster.stop_node("worker", "worker-1")
    if not IS_CONTROL_RUN:
        change_retention(cluster, "1h", "3s")
        wait_until(
            lambda: (get_shard_status(cluster).get("purged_through") or 0) > write_time,
            "a purge of the write",
            interval_seconds=0.3,
        )
        change_retention(cluster, "3s", "1h")
    cluster.start_node("worker", "worker-1")
    wait_until(
        lambda: cluster.call_command("status").returncode == 0,
        "a healthy `status`",
        interval_seconds=0.3,
    )
    for _ in range(READ_COUNT):
        cluster.send_request("read", "GET", "/carts", session="customer")
    outcomes = dict(cluster.finish_run()["read"])
    outcomes |= json.loads(cluster.run_command("ledger", "--json"))["runs"]["1"]["dropped"]
    return {"mismatch" if IS_CONTROL_RUN else "overlay_lost": READ_COUNT}, outcomes


case.run_test(test_case)
