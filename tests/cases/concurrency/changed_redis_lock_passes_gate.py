"""The preemption of MUTANT-6 must not blame a candidate whose lock still excludes others.

v2 sends other commands to Redis than v1: it reads a setting first, and checks that it owns the lock before it deletes it.
`/waiting` retries the lock, and `/refusing` answers 409 if it is taken.
Expected: every request matches, and the gate passes.
"""

import time
import uuid

from cluster import Response
from store_fixture import IS_SERVICE, connect_redis, create_case, run_case
from user_cluster import exit_with_result

NAMES = ["waiting", "refusing"]
REQUEST_COUNT = 30
case = create_case(
    'shared.keep = ["body.amount"]\nredis."lock:{name}".keep = ["key.name"]\n'
    + 'redis."balance:{name}".keep = ["key.name", "value"]\n'
    + "".join(f'inbound."POST /{it}" = {{}}\n' for it in NAMES),
    has_redis=True,
)
cache = connect_redis() if IS_SERVICE else None


@case.add_route("POST /{name}")
def deposit_amount(request):
    name, token = request.path_parameters["name"], uuid.uuid4().hex
    if request.is_regressed:
        cache.get("balance:limit")
    while not cache.set(f"lock:{name}", token, nx=True, ex=30):
        if name == "refusing":
            return Response({}, 409)
        time.sleep(0.01)
    balance = int(cache.get(f"balance:{name}") or 0)
    cache.set(f"balance:{name}", balance + request.parse_json()["amount"])
    if not request.is_regressed or cache.get(f"lock:{name}") == token:
        cache.delete(f"lock:{name}")
    return {}


def test_case(cluster):
    for name in NAMES:
        for _ in range(REQUEST_COUNT):
            cluster.send_request(name, "POST", f"/{name}", {"amount": 100})
    outcomes = {label: dict(it) for label, it in cluster.replay_traffic("v2").items()}
    report = cluster.run_command("report")
    print(report[report.find("Race check") :][:900])
    expected = {name: {"match": REQUEST_COUNT} for name in NAMES}
    exit_with_result((expected, 0), (outcomes, cluster.run_gate()))


run_case(case, test_case)
