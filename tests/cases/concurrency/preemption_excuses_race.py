"""AFTER-10: a timeout that the preemption causes on the control excuses the candidate's race.

Trigger: both versions have a rate limiter (`SET NX`, `INCR`) with a Redis timeout of 100 ms, and call a provider for 150 ms.
v2 reads one more key, and replaces `ON CONFLICT DO NOTHING` by a read and an insert, so an overlap gives 500.
 The first requests use different accounts.
With --control, the timeout is 1 s.
Expected: the gate fails with a concurrency regression.
Cause: a held command times out on both sides, and `confirm` (replay/src/engine/races/check.rs) excuses the control's
fields for all later checks of the route.
"""

import time

from cluster import IS_CONTROL
from store_fixture import IS_SERVICE, connect_redis, create_case, run_case
from user_cluster import exit_with_result

case = create_case(
    'inbound."POST /deposit".keep = ["body.amount", "body.id"]\noutbound."GET /rates" = {}\n'
    'redis."limit:{name}".keep = ["key.name", "value"]\ntable.accounts.keep = ["*"]\n',
    has_redis=True,
    schema="create table accounts (id int primary key, balance int);"
    "insert into accounts select id, 0 from generate_series(7100, 7199) id",
    settings={"replay.candidate": '"v2"'},
)
cache = connect_redis(socket_timeout=1 if IS_CONTROL else 0.1, retry=None) if IS_SERVICE else None


@case.add_provider_route("GET /rates")
def get_rates(request):
    time.sleep(0.15)
    return {}


@case.add_route("POST /deposit")
def deposit_amount(request):
    body = request.parse_json()
    cache.set("limit:deposit", 0, nx=True, ex=600)
    cache.incr("limit:deposit")
    if request.is_regressed:
        cache.get("limit:maximum")
    request.call_provider("GET", "/rates")
    if not request.is_regressed:
        request.execute_sql(
            "insert into accounts values (%s, 0) on conflict do nothing", body["id"]
        )
    elif not request.execute_sql("select id from accounts where id = %s", body["id"]):
        request.execute_sql("insert into accounts values (%s, 0)", body["id"])
    return {}


def test_case(cluster):
    for index in range(24):
        body = {"amount": 100, "id": 7200 + (index if index < 6 else 6 + index // 2)}
        cluster.send_request("deposit", "POST", "/deposit", body)
        time.sleep(5 if index == 5 else 0)
    cluster.replay_traffic("v2")
    report = cluster.run_command("report", "--check")
    print(report[report.find("Race check") :][:600], report[report.find("Release gate") :])
    exit_with_result(True, "concurrency regression" in report)


run_case(case, test_case)
