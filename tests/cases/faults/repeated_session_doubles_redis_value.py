"""HISTORY-11: after a worker's restart, a correct write-through cache in Redis has a session's write twice.

Trigger:  Both versions keep the login in Redis. The candidate also stores each new balance there, and reads it from
          there. That is correct, and a rule accepts the key. Each session logs in and deposits 100. The worker
          restarts, and more than 15 s after the deposit the session reads its balance.
Expected: Each read matches, with 100 on both sides.
Actual:   Each read is a mismatch: the candidate answers 200.
Cause:    `RequestReplay::repeat` (crates/replay/src/engine/request/repetition.rs) executes an old request on rows that
          already have its commit. It omits the doubled rows, but `publish_keys` keeps the Redis value derived from them.
Control:  The worker keeps running.
"""

import signal
import time

from node_cluster import IS_CONTROL_RUN, Response
from redis_nodes import RedisCase, call_redis

ACCOUNT_IDS = range(71000, 71004)
# It exceeds the 15 s for which states are retained.
PAUSE_SECONDS = 18
case = RedisCase(
    schema="""
CREATE TABLE accounts (id int PRIMARY KEY, balance int);
INSERT INTO accounts SELECT id, 0 FROM generate_series(71000, 71003) id;
""",
    policy="""
shared.keep = ["body.balance"]
inbound."POST /accounts/{id}/login".keep = ["path.id"]
inbound."POST /accounts/{id}/deposits".keep = ["path.id"]
inbound."GET /accounts/{id}".keep = ["path.id"]
table.accounts.keep = ["id", "balance"]
redis."login:{id}".keep = ["key.id", "value"]
redis."cached_balance:{id}".keep = ["key.id", "value"]
""",
    settings={
        "compare.rule": '[{ action = "accept", field = "*cached_balance*", reason = "A new cache" }]'
    },
)


@case.add_route("POST /accounts/{id}/login")
def log_in(request):
    call_redis("SET", f"login:{request.path_parameters['id']}", 1)
    return {}


@case.add_route("POST /accounts/{id}/deposits")
def add_deposit(request):
    account_id = request.path_parameters["id"]
    statement = "UPDATE accounts SET balance = balance + 100 WHERE id = %s RETURNING balance"
    [row] = request.execute_sql(statement, account_id)
    if request.is_regressed:
        call_redis("SET", f"cached_balance:{account_id}", row["balance"])
    return row


@case.add_route("GET /accounts/{id}")
def get_balance(request):
    account_id = request.path_parameters["id"]
    if not call_redis("GET", f"login:{account_id}"):
        return Response({}, 401)
    if request.is_regressed and (balance := call_redis("GET", f"cached_balance:{account_id}")):
        return {"balance": int(balance)}
    return request.execute_sql("SELECT balance FROM accounts WHERE id = %s", account_id)[0]


def send_requests(cluster, label, method, suffix=""):
    for account_id in ACCOUNT_IDS:
        cluster.send_request(label, method, f"/accounts/{account_id}{suffix}", session=account_id)


def test_case(cluster):
    cluster.start_run()
    send_requests(cluster, "login", "POST", "/login")
    send_requests(cluster, "deposit", "POST", "/deposits")
    read_time = time.monotonic() + PAUSE_SECONDS
    cluster.wait_for_verdicts()
    if not IS_CONTROL_RUN:
        cluster.stop_node("worker", "worker-1", signal.SIGTERM)
        cluster.start_node("worker", "worker-1")
    time.sleep(max(0, read_time - time.monotonic()))
    send_requests(cluster, "read", "GET")
    outcomes = cluster.finish_run()
    cluster.check_gate()
    return {"match": len(ACCOUNT_IDS)}, dict(outcomes["read"])


case.run_test(test_case)
