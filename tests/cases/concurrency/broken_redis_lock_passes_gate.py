"""MUTANT-6: a Redis lock that no longer excludes anything passes the gate.

Trigger: a deposit takes a lock with `SET NX EX`, reads a balance, writes it and deletes the lock. v2 deletes the lock
before it reads, as after a wrong indentation below `with lock:`. It loses updates under load, which the script shows
on a Redis database of its own. With --control, v2 reads before it takes the lock.
Expected: the gate fails.
Actual: every request matches, the race check checks pairs and finds nothing, and the gate passes.
Cause: a Redis command is no waiting point of the race check. `Schedule::Simultaneous`
(replay/src/engine/races/trial.rs) holds writes only once, here at the lock's `SET`, so no later read and write overlap.
"""

import time
import uuid
from concurrent.futures import ThreadPoolExecutor

from cluster import IS_CONTROL
from store_fixture import IS_SERVICE, connect_redis, create_case, run_case
from user_cluster import exit_with_result

NAMES = ["released_early"]
case = create_case(
    'shared.keep = ["body.amount"]\nredis."lock:{name}".keep = ["key.name"]\n'
    + 'redis."balance:{name}".keep = ["key.name", "value"]\n'
    + "".join(f'inbound."POST /{it}" = {{}}\n' for it in NAMES),
    has_redis=True,
)
cache = connect_redis() if IS_SERVICE else None


def add_amount(client, name, amount, is_regressed):
    change = is_regressed and ("read_first" if IS_CONTROL else name)
    early_balance = int(client.get(f"balance:{name}") or 0) if change == "read_first" else None
    while not client.set(f"lock:{name}", uuid.uuid4().hex, nx=True, ex=30):
        time.sleep(0.01)
    if change == "released_early":
        client.delete(f"lock:{name}")
    balance = int(client.get(f"balance:{name}") or 0) if early_balance is None else early_balance
    client.set(f"balance:{name}", balance + amount)
    if change != "released_early":
        client.delete(f"lock:{name}")


@case.add_route("POST /{name}")
def deposit_amount(request):
    amount = request.parse_json()["amount"]
    add_amount(cache, request.path_parameters["name"], amount, request.is_regressed)
    return {}


def count_lost_deposits(name, is_regressed):
    client = connect_redis(db=5)
    client.delete(f"balance:{name}")
    with ThreadPoolExecutor(4) as executor:
        list(executor.map(lambda _: add_amount(client, name, 1, is_regressed), range(1000)))
    return 1000 - int(client.get(f"balance:{name}"))


def test_case(cluster):
    for name in NAMES:
        lost_counts = [count_lost_deposits(name, it) for it in (False, True)]
        print(f"{name}: deposits of 1,000 that v1 and v2 lose with 4 threads: {lost_counts}")
        assert lost_counts[0] == 0 < lost_counts[1]
        for _ in range(40):
            cluster.send_request(name, "POST", f"/{name}", {"amount": 100})
    cluster.replay_traffic("v2")
    report = cluster.run_command("report")
    print(report[report.find("Race check") :][:900])
    exit_with_result(1, cluster.run_gate())


run_case(case, test_case)
