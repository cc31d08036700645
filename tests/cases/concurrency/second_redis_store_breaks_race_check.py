"""AFTER-1: the race check cannot start its proxies for two Redis stores on one IP address.

Trigger: the service uses 127.0.0.1:6379 and 127.0.0.1:6380. The correct v2 checks that it owns its lock before it deletes
it, so the race check preempts it. With --control, there is one store.
Expected: every request matches, the race check checks pairs, and the gate passes.
Cause: `start_proxy` (replay/src/instance/store/redis/mod.rs) moves each server to the one port 26380.
"""

import json
import subprocess
import time
import uuid

import cluster
from store_fixture import IS_SERVICE, REDIS_PROGRAM, connect_redis, create_case, run_case
from user_cluster import exit_with_result

REQUEST_COUNT, SECOND_PORT = 30, 6380
second_store = {
    "database.redis.other.source_url": f'"redis://127.0.0.1:{SECOND_PORT}"',
    "database.redis.other.addresses": f'["127.0.0.1:{SECOND_PORT}"]',
    "database.redis.other.program": json.dumps(REDIS_PROGRAM),
}
case = create_case(
    'inbound."POST /deposit".keep = ["body.amount"]\nredis."lock:{name}".keep = ["key.name"]\n'
    'redis."balance:{name}".keep = ["key.name", "value"]\n',
    has_redis=True,
    settings={"replay.candidate": '"v2"'} | ({} if cluster.IS_CONTROL else second_store),
)
cache = connect_redis() if IS_SERVICE else None


@case.add_route("POST /deposit")
def deposit_amount(request):
    token = uuid.uuid4().hex
    while not cache.set("lock:a", token, nx=True, ex=30):
        time.sleep(0.01)
    cache.set("balance:a", int(cache.get("balance:a") or 0) + request.parse_json()["amount"])
    if not request.is_regressed or cache.get("lock:a") == token:
        cache.delete("lock:a")
    return {}


def start_second_server(running_cluster):
    running_cluster.start_process(
        [REDIS_PROGRAM, "--port", str(SECOND_PORT), "--save", "", "--logfile", "/dev/null"]
    )
    cluster.wait_until(lambda: cluster.is_listening(SECOND_PORT), "the second Redis")


def test_case(running_cluster):
    for _ in range(REQUEST_COUNT):
        running_cluster.send_request("deposit", "POST", "/deposit", {"amount": 100})
    try:
        command = [running_cluster.binary, "run", "stop", "--wait"]
        subprocess.run(command, cwd=running_cluster.directory, capture_output=True, timeout=70)
    except subprocess.TimeoutExpired:
        for path in running_cluster.directory.rglob("worker*.log"):
            lines = [it for it in path.read_text().splitlines() if "WARN" in it or "ERROR" in it]
            print(f"{len(lines)} warnings in {path.name}:", *lines[-3:], sep="\n")
        print(running_cluster.run_command("status")[-280:])
        print(
            len(running_cluster.run_command("report", "--format", "jsonl").splitlines()), "verdicts"
        )
        exit_with_result("a finished run", "no end after 70 s")
    running_cluster.verdicts = []
    outcomes = dict(running_cluster.replay_traffic("v2")["deposit"])
    report = running_cluster.run_command("report", "--check")
    print(report[report.find("Race check") :][:400], report[-500:])
    exit_with_result(({"match": REQUEST_COUNT}, 0), (outcomes, running_cluster.run_gate()))


run_case(case, test_case, start_second_server)
