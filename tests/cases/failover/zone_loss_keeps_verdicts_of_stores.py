"""The loss of a zone changes no verdict on Redis, Kafka, a second database or a timer.

Trigger:  Each of three zones has a log node, a controller and a worker. The first also has the
          snapshot node, and the second the object store. While sessions write to every store, zones
          are killed, paused and erased, and the servers of sandboxes are killed and paused.
          `FAULT_SEED` selects the order of the faults, and `FAULT_KINDS` a subset of them.
Expected: Each request has one verdict, in the live run and in a replay of its tiered range under
          further faults. It is a mismatch exactly if the request has a regression or reads its
          session's wrong write. The provider and production's stores get only production's writes.
Control:  No fault.
"""

import collections
import contextlib
import json
import os
import random
import shutil
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg2

import store_fixture
from node_cluster import (
    IS_CONTROL_RUN,
    Case,
    allocate_ports,
    is_listening,
    list_descendants,
    send_signal,
    wait_until,
)
from store_cluster import STORE_SETTINGS, list_object_keys, start_store
from store_fixture import IS_SERVICE, REDIS_PORT, REDIS_PROGRAM, connect_redis, create_producer

SEED = int(os.environ.get("FAULT_SEED", 1))
CLIENT_COUNT = 2
FIRST_CART_ID = 71000
TIMER_SECONDS = 0.3
REGRESSIONS = ("response", "redis", "billing", "kafka", "timer")
# `GET /carts/{cart_id}/fees` reads the values that these regressions write.
STORED_REGRESSIONS = {"redis", "billing"}
SANDBOX_COMMANDS = {"redis": "valkey-server", "database": "postgres", "helper": "sandbox helper"}

case = Case(
    schema="""
CREATE TABLE items (id serial PRIMARY KEY, cart_id int, cents int);
CREATE DATABASE billing;
\\c billing
CREATE TABLE fees (id serial PRIMARY KEY, cart_id int, cents int);
""",
    policy="""
shared.keep = ["body.cents", "body.regression", "body.cart_id", "body.total", "body.redis", "body.billing"]
inbound."POST /carts/{cart_id}/items".keep = ["path.cart_id"]
inbound."GET /carts/{cart_id}/total".keep = ["path.cart_id"]
inbound."GET /carts/{cart_id}/fees".keep = ["path.cart_id"]
outbound."POST /receipts" = {}
table."*".keep = ["id", "cart_id", "cents"]
redis."total:{cart_id}".keep = ["key.cart_id", "value"]
redis."fees:{cart_id}".keep = ["key.cart_id", "value"]
""",
    environment={"CASE_TOOLS_DIRECTORY": str(store_fixture.TOOLS_DIRECTORY)},
    worker_count=3,
    has_remote_workers=True,
)
producer = create_producer(linger_ms=50) if IS_SERVICE else None
receipts = []


def execute_in_billing(statement, *parameters):
    url = os.environ["DATABASE_URL"]
    with contextlib.closing(psycopg2.connect(url, dbname="billing")) as connection, connection:
        cursor = connection.cursor()
        cursor.execute(statement, parameters)
        return cursor.fetchone()[0]


@case.add_route("POST /carts/{cart_id}/items")
def add_item(request):
    cart_id, item = int(request.path_parameters["cart_id"]), request.parse_json()

    def get_cents(regression):
        return item["cents"] + (request.is_regressed and item["regression"] == regression)

    request.execute_sql("INSERT INTO items VALUES (DEFAULT, %s, %s)", cart_id, item["cents"])
    statement = "INSERT INTO fees VALUES (DEFAULT, %s, %s) RETURNING id"
    execute_in_billing(statement, cart_id, get_cents("billing"))
    redis = connect_redis()
    total = redis.incrby(f"total:{cart_id}", item["cents"])
    redis.rpush(f"fees:{cart_id}", get_cents("redis"))
    producer.produce("items", json.dumps({"cart_id": cart_id, "cents": get_cents("kafka")}))
    receipt = {"cart_id": cart_id, "cents": get_cents("timer")}
    threading.Timer(TIMER_SECONDS, request.call_provider, ("POST", "/receipts", receipt)).start()
    return {"total": total, "cents": get_cents("response")}


@case.add_route("GET /carts/{cart_id}/total")
def get_total(request):
    cart_id = int(request.path_parameters["cart_id"])
    [row] = request.execute_sql("SELECT sum(cents) FROM items WHERE cart_id = %s", cart_id)
    return {"total": row["sum"], "redis": int(connect_redis().get(f"total:{cart_id}") or 0)}


@case.add_route("GET /carts/{cart_id}/fees")
def get_fees(request):
    cart_id = int(request.path_parameters["cart_id"])
    return {
        "redis": sum(map(int, connect_redis().lrange(f"fees:{cart_id}", 0, -1))),
        "billing": execute_in_billing("SELECT sum(cents) FROM fees WHERE cart_id = %s", cart_id),
    }


@case.add_provider_route("POST /receipts")
def record_receipt(request):
    receipts.append(request.parse_json())
    return {}


def add_stores(cluster):
    address = f"127.0.0.1:{cluster.ports['database']}"
    mounts = [str(cluster.directory / "service"), store_fixture.SITE_PACKAGES]
    values = {
        "cluster.shard_count": 2,
        "storage.tier_after": "3s",
        # A slow machine must not shed sessions.
        "replay.max_lag": "1h",
        "database.postgresql.billing.source_url": f"postgres://postgres@{address}/billing",
        "database.postgresql.billing.addresses": [address],
        "database.redis.cache.source_url": f"redis://127.0.0.1:{REDIS_PORT}",
        "database.redis.cache.addresses": [f"127.0.0.1:{REDIS_PORT}"],
        "database.redis.cache.program": REDIS_PROGRAM,
        "egress.kafka.bus.addresses": [store_fixture.KAFKA_ADDRESS],
        "egress.kafka.bus.topics.items": 1,
        "service.v1.mounts": mounts,
        "service.v2.mounts": mounts,
    }
    for name, port in allocate_ports(["controller-2", "controller-3"]).items():
        values[f"controller.{name}.address"] = f"127.0.0.1:{port}"
    case.settings |= {key: json.dumps(value) for key, value in values.items()} | STORE_SETTINGS
    cluster.controllers += ["controller-2", "controller-3"]
    cluster.start_process([REDIS_PROGRAM, "--save", "", "--logfile", "/dev/null"])
    wait_until(lambda: is_listening(REDIS_PORT), "production's Redis")
    start_node(cluster, "store", None)
    cluster.exit_stack.callback(cluster.stop_node, "store")


def start_node(cluster, role, name):
    if role == "store":
        cluster.nodes[role, name] = start_store(cluster.directory)
    else:
        cluster.start_node(role, name)


def list_zone_nodes(zone):
    nodes = [(role, f"{role}-{zone}") for role in ("log", "controller", "worker")]
    return nodes + {1: [("snapshot", None)], 2: [("store", None)], 3: []}[zone]


def pause_processes(process_ids, seconds):
    send_signal(process_ids, signal.SIGSTOP)
    time.sleep(seconds)
    send_signal(process_ids, signal.SIGCONT)


def inject_fault(cluster, action, target):
    """`target` is a zone's number, or a key of `SANDBOX_COMMANDS`."""
    if target in SANDBOX_COMMANDS:
        process_ids = [
            process.process_id
            for worker in cluster.workers
            for process in cluster.list_sandbox_processes(worker)
            if SANDBOX_COMMANDS[target] in process.command
        ]
        # Every second process, so that a fault can reach only one side of a pair.
        process_ids = process_ids[SEED % 2 :: 2]
    else:
        roots = [cluster.nodes[node].pid for node in list_zone_nodes(target)]
        process_ids = roots + [other for root in roots for other in list_descendants(root)]
    print(f"{time.strftime('%T')} {action} {target}: {len(process_ids)} processes")
    if action == "pause":
        pause_processes(process_ids, 10)
        return
    send_signal(process_ids, signal.SIGKILL)
    if target in SANDBOX_COMMANDS:
        return
    time.sleep(10)
    for role, name in list_zone_nodes(target):
        cluster.nodes[role, name].wait()
        if action == "erase" and role != "store":
            directories = {"worker": name, "snapshot": "snapshots"}
            shutil.rmtree(cluster.directory / "data" / directories.get(role, f"{role}/{name}"))
        start_node(cluster, role, name)
    for role in ("log", "controller"):
        command = ("ready", role, "--name", f"{role}-{target}")
        wait_until(lambda command=command: not cluster.call_command(*command).returncode, command)


def list_faults():
    faults = [(action, zone) for action in ("kill", "pause", "erase") for zone in (1, 2, 3)]
    faults += [(action, target) for action in ("kill", "pause") for target in SANDBOX_COMMANDS]
    if kinds := os.environ.get("FAULT_KINDS"):
        faults = [fault for fault in faults if "{}_{}".format(*fault) in kinds.split()]
    random.Random(SEED).shuffle(faults)
    return [] if IS_CONTROL_RUN else faults


class Traffic:
    """`expected_fields` maps each request's ID to the candidate's differing values, by regression."""

    def __init__(self, cluster):
        self.cluster, self.stop_event = cluster, threading.Event()
        self.expected_fields, self.items = {}, []

    def send_request(self, cart_id, step, method, resource, body, expected_fields):
        request_id = f"{resource}.{cart_id}x{step}"
        self.expected_fields[request_id] = expected_fields
        response = self.cluster.send_request(
            *(resource, method, f"/carts/{cart_id}/{resource}", body),
            headers={"x-request-id": request_id},
            session=cart_id,
        )
        assert response.status == 200, f"{request_id} got status {response.status}"

    def run_session(self, cart_id):
        generator = random.Random(f"{SEED}-{cart_id}")
        total, errors = 0, collections.Counter()
        interval_seconds = generator.choice([0.2, 0.5, 2])
        for step in range(generator.choice([3, 6, 15])):
            resource = generator.choice(["items", "total", "fees"]) if step else "items"
            if resource == "items":
                regression = generator.choice(REGRESSIONS + ("none",) * 5)
                item = {"cents": generator.randrange(100, 900), "regression": regression}
                self.items.append({"cart_id": cart_id, "cents": item["cents"]})
                total += item["cents"]
                errors[regression] += 1
                fields = {} if regression == "none" else {regression: item["cents"] + 1}
                self.send_request(cart_id, step, "POST", resource, item, fields)
            else:
                stores = STORED_REGRESSIONS if resource == "fees" else ()
                fields = {store: total + errors[store] for store in stores if errors[store]}
                self.send_request(cart_id, step, "GET", resource, None, fields)
            if self.stop_event.wait(interval_seconds):
                return

    def run_client(self, index):
        cart_id = FIRST_CART_ID + index
        while not self.stop_event.is_set():
            self.run_session(cart_id)
            cart_id += CLIENT_COUNT

    def list_violations(self, verdicts):
        verdict_ids = collections.Counter(line["headers"]["x-request-id"] for line in verdicts)
        for request_id in self.expected_fields.keys() | verdict_ids.keys():
            if verdict_ids[request_id] != 1:
                yield f"{request_id} has {verdict_ids[request_id]} verdicts"
        for line in verdicts:
            fields = self.expected_fields[request_id := line["headers"]["x-request-id"]]
            values = " ".join(str(item["candidate"]) for item in line["differences"])
            has_values = all(str(value) in values for value in fields.values())
            is_exact = has_values and len(line["differences"]) == len(fields)
            if line["verdict"] != ("mismatch" if fields else "match") or not is_exact:
                outcome = f"{line['verdict']} {line.get('reason')} {line['differences']}"
                yield f"{request_id} at {line['time']}: expected {fields}, actual {outcome}"


def count_violations(cluster, traffic):
    cluster.count_outcomes()
    violations = list(traffic.list_violations(cluster.verdicts))
    for violation in violations[:20]:
        print(violation[:700])
    return len(violations)


def test_case(cluster):
    cluster.start_run()
    traffic, faults = Traffic(cluster), list_faults()
    with ThreadPoolExecutor(CLIENT_COUNT) as executor:
        clients = [executor.submit(traffic.run_client, index) for index in range(CLIENT_COUNT)]
        try:
            time.sleep(20)
            for fault in faults:
                inject_fault(cluster, *fault)
                time.sleep(8)
        finally:
            traffic.stop_event.set()
    for client in clients:
        client.result()
    time.sleep(2 * TIMER_SECONDS)
    cluster.run_command("run", "stop", "--wait")
    actual = {"live": count_violations(cluster, traffic)}
    cluster.check_gate()
    wait_until(list_object_keys, "a tiered object")
    with ThreadPoolExecutor(1) as executor:
        replay = executor.submit(cluster.run_command, "run", "start", "--range-of", "1", "--wait")
        for fault in faults:
            time.sleep(8)
            if replay.done():
                break
            inject_fault(cluster, *fault)
    replay.result()
    actual["replay"] = count_violations(cluster, traffic)
    actual["ledger_status"] = cluster.call_command("ledger").returncode
    actual["receipts"] = sorted(map(json.dumps, receipts)) == sorted(map(json.dumps, traffic.items))
    redis = connect_redis()
    actual["totals"] = {
        int(cluster.execute_sql("SELECT sum(cents) FROM items")),
        int(cluster.execute_sql("\\c billing\nSELECT sum(cents) FROM fees")),
        sum(map(int, redis.mget(redis.keys("total:*")))),
    }
    totals = {sum(item["cents"] for item in traffic.items)}
    return {"live": 0, "replay": 0, "ledger_status": 0, "receipts": True, "totals": totals}, actual


case.run_test(test_case, add_stores)
