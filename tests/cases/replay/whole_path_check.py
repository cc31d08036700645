"""B13 to B20: runs a whole cluster under uneven load and random faults, and checks the record
of every party.

Usage: whole_path_check.py [--seed N] [--duration SECONDS] [--method follow|copy] [--faults
NAME,...] [--control] (see the parser for further options)

Three gateways, three log nodes, two workers, the snapshot node, a service with PostgreSQL and a
provider. The candidate has planted regressions that depend only on the request, so the right
verdict of each request is known. The output lists the violated promises. `--control` injects no
fault and plants no wrong late row.
The `cut` faults need root, nftables and a network namespace of their own (`unshare --net`).
"""

import argparse
import collections
import contextlib
import json
import os
import random
import signal
import subprocess
import threading
import time
from pathlib import Path

from node_cluster import (
    IS_CONTROL_RUN,
    SYSTEM_PYTHON,
    Case,
    Response,
    create_server,
    get_outcome,
    list_descendants,
    send_request,
    send_signal,
)

FAULT_NAMES = (
    "kill_worker,pause_worker,term_worker,cut_worker,kill_log,pause_log,cut_log,kill_controller,kill_agent,pause_agent,"
    "kill_snapshot,pause_snapshot,term_snapshot,kill_database,pause_database,kill_helper,pause_helper,kill_service,pause_service"
)
parser = argparse.ArgumentParser()
parser.add_argument("--seed", type=int, default=1)
parser.add_argument("--duration", type=float, default=150)
parser.add_argument("--session-rate", type=float, default=2.5)
parser.add_argument("--method", default="follow")
parser.add_argument("--faults", default=FAULT_NAMES)
parser.add_argument("--fault-gap", type=float, default=6)
parser.add_argument("--max-fault-duration", type=float, default=12)
parser.add_argument("--max-lag", default="10m")
parser.add_argument("--max-age", default="12h")
parser.add_argument(
    "--remote-workers", action="store_true", help="give each worker its own data directory"
)
parser.add_argument("--output-directory", type=Path)
options, _ = parser.parse_known_args()

PLANTED_VALUES = ("zqplanted.marlowe@example.test", "Zqplantedsurname", "4000056655665556")
REGRESSED_LABELS = {
    "wrong_total",
    "wrong_row",
    "wrong_charge",
    "double_charge",
    "wrong_late_row",
    "probe",
    "undeclared_call",
}
SCHEMA = f"""
CREATE TABLE customers (id int PRIMARY KEY, full_name text, email text);
INSERT INTO customers SELECT generate_series(1000, 1999), 'Ada {PLANTED_VALUES[1]}', '{PLANTED_VALUES[0]}';
CREATE TABLE carts (id serial PRIMARY KEY, customer_id int);
ALTER SEQUENCE carts_id_seq RESTART 50000;
CREATE TABLE items (id serial PRIMARY KEY, cart_id int, step int, quantity int, tax_cents int);
CREATE INDEX ON items (cart_id);
CREATE TABLE orders (id serial PRIMARY KEY, cart_id int, total_cents int);
CREATE TABLE receipts (id serial PRIMARY KEY, cart_id int, points int);
"""
case = Case(
    schema=SCHEMA,
    snapshot_method=options.method,
    gateway_count=3,
    worker_count=2,
    has_remote_workers=options.remote_workers,
    policy="""
[inbound."POST /carts"]
keep = ["request.customer_id", "response.cart_id"]
[inbound."POST /carts/{cart_id}/items"]
keep = ["path.cart_id", "request.step", "request.quantity", "response.total_cents", "response.error"]
[inbound."GET /carts/{cart_id}"]
keep = ["path.cart_id", "query.probe", "response.steps"]
[inbound."POST /carts/{cart_id}/checkout"]
keep = ["path.cart_id", "request.tip_cents", "response.total_cents", "response.error"]
[outbound."POST /charges"]
keep = ["request.amount_cents", "response.state"]
[table.customers]
keep = ["id"]
[table.carts]
keep = ["id", "customer_id"]
[table.items]
keep = ["id", "cart_id", "step", "quantity", "tax_cents"]
[table.orders]
keep = ["id", "cart_id", "total_cents"]
[table.receipts]
keep = ["id", "cart_id", "points"]
""",
    settings={
        "cluster.shard_count": 2,
        "storage.closing_lag": '"4s"',
        "replay.call_window": '"2s"',
        "replay.request_timeout": '"8s"',
        "replay.idle_timeout": '"60s"',
        "replay.max_lag": json.dumps(options.max_lag),
        "replay.max_age": json.dumps(options.max_age),
        "database.snapshot.interval": '"50s"',
        "database.snapshot.min_interval": '"15s"',
    },
)
provider_calls, surviving_processes = [], []


@case.add_provider_route("POST /charges")
def create_charge(request):
    provider_calls.append(
        (request.headers.get("x-request-id"), request.parse_json()["amount_cents"])
    )
    time.sleep(0.02)
    return {"state": "paid"}


@case.add_route("POST /carts")
def create_cart(request):
    customer_id = request.parse_json()["customer_id"]
    (customer,) = request.execute_sql(
        "SELECT full_name, email FROM customers WHERE id = %s", customer_id
    )
    return {
        "cart_id": request.execute_sql(
            "INSERT INTO carts (customer_id) VALUES (%s) RETURNING id", customer_id
        )[0]["id"],
        **customer,
    }


def fetch_total(request):
    statement = "SELECT (SELECT coalesce(sum(quantity), 0) * 850 FROM items WHERE cart_id = carts.id) AS total FROM carts WHERE id = %s"
    rows = request.execute_sql(statement, request.path_parameters["cart_id"])
    return int(rows[0]["total"]) if rows else None


@case.add_route("POST /carts/{cart_id}/items")
def add_item(request):
    body, total_cents = request.parse_json(), fetch_total(request)
    if total_cents is None:
        return Response({"error": "no cart"}, 404)
    request.execute_sql(
        "INSERT INTO items (cart_id, step, quantity, tax_cents) VALUES (%s, %s, %s, %s)",
        request.path_parameters["cart_id"],
        body["step"],
        body["quantity"],
        body["quantity"] * 13 + (request.is_regressed and body["quantity"] == 9),
    )
    return {
        "total_cents": total_cents
        + body["quantity"] * 850
        + (request.is_regressed and body["quantity"] == 7)
    }


@case.add_route("GET /carts/{cart_id}")
def get_cart(request):
    """The first word of a probe differs in the candidate, so that its verdict shows which
    writes the candidate read."""
    rows = request.execute_sql(
        "SELECT step FROM items WHERE cart_id = %s ORDER BY step",
        request.path_parameters["cart_id"],
    )
    is_probe = request.is_regressed and request.query.get("probe") == "yes"
    return {
        "steps": " ".join(["probed" if is_probe else "plain", *(f"s{row['step']}" for row in rows)])
    }


@case.add_route("POST /carts/{cart_id}/checkout")
def check_out(request):
    body, total_cents, cart_id = (
        request.parse_json(),
        fetch_total(request),
        request.path_parameters["cart_id"],
    )
    if total_cents is None:
        return Response({"error": "no cart"}, 404)
    regression = request.is_regressed and body["tip_cents"]
    total_cents += body["tip_cents"]
    headers = {"x-request-id": request.headers["x-request-id"]}
    for _ in range(1 + (regression == 900)):
        request.call_provider(
            "POST",
            "/charges",
            {"amount_cents": total_cents + (regression == 300), "card": body["card"]},
            headers,
        )
    if regression == 700:
        with contextlib.suppress(OSError):
            send_request(
                int(os.environ["RECORDER_PORT"]) + 1, "POST", "/charges", {}, timeout_seconds=1
            )
    request.execute_sql(
        "INSERT INTO orders (cart_id, total_cents) VALUES (%s, %s)", cart_id, total_cents
    )
    parameters = (
        "INSERT INTO receipts (cart_id, points) VALUES (%s, %s)",
        cart_id,
        10 + (regression == 500),
    )
    threading.Timer(0.15, request.execute_sql, parameters).start()
    return {"total_cents": total_cents}


def run_session(cluster, session_index, records):
    generator, session = (
        random.Random(options.seed * 100000 + session_index),
        f"visitor{session_index:06}",
    )

    def send_step(step, label, method, target, body=None):
        record = {
            "id": f"{label}.{session_index}x{step}",
            "session": session,
            "step": step,
            "label": label,
            "sent_at": time.time(),
            "body": body,
        }
        records.append(record)
        try:
            response = send_request(
                cluster.ports[generator.choice(cluster.gateways)],
                method,
                target,
                body,
                {"x-request-id": record["id"], "x-session": session},
            )
            record.update(status=response.status, response=response.parse_json())
        except (OSError, ValueError) as error:
            record.update(status=None, response=repr(error))
        record["latency"] = time.time() - record["sent_at"]
        time.sleep(generator.choice([0, 0.01, 0.3, 1, 3]))
        return record["response"]

    cart_id = send_step(
        0, "cart", "POST", "/carts", {"customer_id": generator.randrange(1000, 2000)}
    )["cart_id"]
    step_count = generator.choice([2, 3, 5, 8, 25])
    for step in range(1, step_count):
        if generator.random() < 0.6:
            quantity = generator.choices([1, 2, 3, 7, 9], [30, 30, 30, 3, 3])[0]
            send_step(
                step,
                {7: "wrong_total", 9: "wrong_row"}.get(quantity, "item"),
                "POST",
                f"/carts/{cart_id}/items",
                {"step": step, "quantity": quantity},
            )
        elif generator.random() < 0.2:
            send_step(step, "probe", "GET", f"/carts/{cart_id}?probe=yes")
        else:
            send_step(step, "read", "GET", f"/carts/{cart_id}")
    labels = {
        0: "checkout",
        300: "wrong_charge",
        500: "wrong_late_row",
        700: "undeclared_call",
        900: "double_charge",
    }
    tip_cents = generator.choices(list(labels), [70, 5, 0 if IS_CONTROL_RUN else 10, 3, 5])[0]
    send_step(
        step_count,
        labels[tip_cents],
        "POST",
        f"/carts/{cart_id}/checkout",
        {"tip_cents": tip_cents, "card": PLANTED_VALUES[2]},
    )


def assign_group_ids(cluster):
    """Give each log node and worker its own group ID, by which nftables recognizes its
    packets."""
    nodes = [("log", name) for name in cluster.logs] + [
        ("worker", name) for name in cluster.workers
    ]
    if "cut_" in options.faults and not IS_CONTROL_RUN:
        cluster.node_options = {node: {"group": 61000 + index} for index, node in enumerate(nodes)}


def read_command_line(process_id):
    with contextlib.suppress(OSError):
        return Path(f"/proc/{process_id}/cmdline").read_text()[:80]


def inject_fault(cluster, generator, action, role, duration):
    if role in ("database", "helper", "service"):
        prefix = {
            "database": "postgres: ",
            "helper": "shadowtee sandbox helper",
            "service": SYSTEM_PYTHON,
        }[role]
        processes = [
            process
            for process in cluster.list_sandbox_processes(generator.choice(cluster.workers))
            if process.command.startswith(prefix)
        ]
        count = min(len(processes), 2 if action == "kill" else max(1, len(processes) // 3))
        process_ids = [process.process_id for process in generator.sample(processes, count)]
        send_signal(process_ids, signal.SIGKILL if action == "kill" else signal.SIGSTOP)
        time.sleep(duration)
        return send_signal(process_ids if action == "pause" else [], signal.SIGCONT)
    name = generator.choice([name for node_role, name in cluster.nodes if node_role == role])
    if action == "pause":
        cluster.nodes[role, name].send_signal(signal.SIGSTOP)
        time.sleep(duration)
        cluster.nodes[role, name].send_signal(signal.SIGCONT)
    elif action == "cut":
        rules = (
            f"table inet cut_{role} {{ chain output {{ type filter hook output priority 0; "
            f"meta skgid {cluster.node_options[role, name]['group']} drop; }}; }}"
        )
        subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)
        time.sleep(duration)
        subprocess.run(["nft", "delete", "table", "inet", f"cut_{role}"], check=True)
    else:
        descendants = list_descendants(cluster.nodes[role, name].pid)
        cluster.stop_node(role, name, signal.SIGKILL if action == "kill" else signal.SIGTERM)
        time.sleep(max(duration, 3))
        surviving_processes.extend(filter(None, map(read_command_line, descendants)))
        cluster.start_node(role, name)


def inject_faults(cluster, faults, deadline, events):
    generator = random.Random(f"{options.seed}{faults}")
    while time.sleep(generator.expovariate(1 / options.fault_gap / 2)) or time.time() < deadline:
        fault, duration = (
            generator.choice(faults),
            generator.uniform(0.5, options.max_fault_duration),
        )
        events.append({"time": time.time(), "fault": fault, "duration": duration})
        inject_fault(cluster, generator, *fault.split("_"), duration)


def list_violations(cluster, records, captures, verdicts, samples, canary_hits):
    """Yield (promise ID, description) for each violation in the record."""
    by_id = {record["id"]: record for record in records}
    for record in records:
        if record["status"] != 200:
            yield "B13", f"{record['id']} got {record['status']}: {record['response']}"
        if record["latency"] > 1:
            yield "E3", f"{record['id']} took {record['latency']:.2f} s"
    checkouts = [
        record
        for record in records
        if record["body"] and "card" in record["body"] and record["status"] == 200
    ]
    if sorted((record["id"], record["response"]["total_cents"]) for record in checkouts) != sorted(
        provider_calls
    ):
        yield (
            "B15",
            f"the provider received {len(provider_calls)} calls for {len(checkouts)} checkouts",
        )
    item_count = sum("quantity" in (record["body"] or {}) for record in records)
    row_counts = cluster.execute_sql(
        "SELECT count(*) FROM items; SELECT count(*) FROM orders; SELECT count(*) FROM receipts WHERE points = 10"
    ).split()
    if (
        list(map(int, row_counts)) != [item_count, len(checkouts), len(checkouts)]
        or "application_name=v" in (cluster.directory / "postgres.log").read_text()
    ):
        yield (
            "B15",
            f"production has {row_counts} rows for {item_count} items and {len(checkouts)} checkouts, or a shadow connection",
        )
    yield from (
        ("BOX-7", f"{command!r} outlived its node by 3 s") for command in surviving_processes
    )
    if canary_hits:
        yield "B16", f"the canary received {len(canary_hits)} requests"
    sessions, saved_ids = collections.defaultdict(list), collections.Counter()
    for capture in captures:
        record = by_id[dict(capture["request"]["headers"])["x-request-id"]]
        sessions[record["session"]].append(record)
        saved_ids[record["id"]] += 1
        body = json.loads(capture["response"]["body"])
        if any(
            body.get(key) != record["response"].get(key)
            for key in ("cart_id", "total_cents", "steps")
        ):
            yield "B18", f"{record['id']} was saved as {body}"
    yield from (
        ("LOG-2", f"{request_id} is saved {count} times")
        for request_id, count in saved_ids.items()
        if count > 1
    )
    if len({capture["session"] for capture in captures}) != len(sessions):
        yield (
            "B11",
            f"{len(sessions)} sessions were saved under {len({capture['session'] for capture in captures})} IDs",
        )
    for session, saved in sessions.items():
        if [record["step"] for record in saved] != sorted(record["step"] for record in saved):
            yield "B18", f"{session} is saved in the order {[record['step'] for record in saved]}"
    for path in (path for path in cluster.directory.glob("data/**/*") if path.is_file()):
        try:
            content = path.read_bytes()
        except OSError:
            continue
        yield from (
            ("MASK-1", f"{path} contains {value}")
            for value in PLANTED_VALUES
            if value.encode() in content
        )
    exported = json.dumps([captures, verdicts]) + "".join(
        cluster.read_node_output(*node) for node in cluster.nodes
    )
    yield from (
        ("B18", f"an export or a node's output contains {value}")
        for value in PLANTED_VALUES
        if value in exported
    )
    previous_saved = previous_compared = 0
    for sample in samples:
        totals, run = sample["cluster"], sample["runs"].get("1")
        if (
            totals["copied"]
            != totals["saved"] + sum(totals["dropped"].values()) + totals["in_flight"]
            or totals["saved"] < previous_saved
        ):
            yield "LOG-7", str(totals)
        if run and (
            run["saved"] != run["compared"] + sum(run["dropped"].values()) + run["pending"]
            or run["compared"] < previous_compared
        ):
            yield "LOG-8", str(run)
        previous_saved, previous_compared = totals["saved"], run["compared"] if run else 0
    totals, run = samples[-1]["cluster"], samples[-1]["runs"]["1"]
    verdict_ids = [verdict["headers"]["x-request-id"] for verdict in verdicts]
    actual = (
        totals["copied"],
        totals["saved"],
        totals["in_flight"],
        run["saved"],
        run["pending"],
        run["compared"],
        len(set(verdict_ids)),
    )
    if actual != (len(records), len(captures), 0, len(captures), 0, len(verdicts), len(verdicts)):
        yield (
            "B20",
            f"{len(records)} sent, {len(captures)} exported, {len(verdicts)} verdicts; ledger {totals} {run}",
        )
    for verdict, request_id in zip(verdicts, verdict_ids, strict=False):
        record = by_id[request_id]
        is_regressed = record["label"] in REGRESSED_LABELS
        if verdict["verdict"] == ("match" if is_regressed else "mismatch"):
            yield (
                "REPLAY-4" if is_regressed else "REPLAY-6",
                f"{request_id} at {verdict['time']} is a {verdict['verdict']}: {verdict['differences'][:2]}",
            )
        for difference in verdict["differences"]:
            if (
                difference["field"] == "body.steps"
                and difference["candidate"]
                and sessions[record["session"]][0]["step"] == 0
            ):
                written = {
                    f"s{other['step']}"
                    for other in sessions[record["session"]]
                    if other["step"] < record["step"] and "quantity" in (other["body"] or {})
                }
                read = difference["candidate"].strip('"').split()[1:]
                if not written <= set(read) or len(read) != len(set(read)):
                    yield (
                        "B19",
                        f"{request_id} at {verdict['time']} ({get_outcome(verdict)}) read {read}, but its session wrote {sorted(written)}",
                    )


def test_case(cluster):
    records, events, samples, canary_hits, threads = [], [], [], [], []
    canary = create_server(
        cluster.ports["recorder"] + 1,
        {"POST /charges": lambda request: canary_hits.append(1) or {}},
    )
    threading.Thread(target=canary.serve_forever, daemon=True).start()
    cluster.start_run()
    deadline, generator, is_finished = (
        time.time() + options.duration,
        random.Random(options.seed),
        threading.Event(),
    )

    def sample_ledger():
        while not is_finished.wait(2):
            if (output := cluster.call_command("ledger", "--json").stdout).strip():
                samples.append(json.loads(output))

    fault_groups = collections.defaultdict(list)
    for fault in [] if IS_CONTROL_RUN else options.faults.split(","):
        role = fault.split("_")[1]
        fault_groups["sandbox" if role in ("database", "helper", "service") else role].append(fault)
    threads += [
        threading.Thread(target=inject_faults, args=(cluster, faults, deadline, events))
        for faults in fault_groups.values()
    ]
    sampler = threading.Thread(target=sample_ledger, daemon=True)
    for thread in [*threads, sampler]:
        thread.start()
    while time.time() < deadline:
        threads.append(threading.Thread(target=run_session, args=(cluster, len(threads), records)))
        threads[-1].start()
        time.sleep(
            generator.expovariate(options.session_rate * (3 if time.time() % 30 < 4 else 0.7))
        )
    for thread in threads:
        thread.join()
    exited = [node for node, process in cluster.nodes.items() if process.poll() is not None]
    time.sleep(5)
    stopped_at = time.time()
    cluster.finish_run()
    print(
        f"`run stop --wait` took {time.time() - stopped_at:.0f} s; faults: {dict(collections.Counter(event['fault'] for event in events))}"
    )
    is_finished.set()
    sampler.join()
    samples.append(json.loads(cluster.run_command("ledger", "--json")))
    captures = [
        json.loads(line)
        for line in cluster.run_command("capture", "export", "--inbound-only").splitlines()
    ]
    violations = list(
        list_violations(cluster, records, captures, cluster.verdicts, samples, canary_hits)
    )
    violations += [
        ("crash", f"{node} exited: {cluster.read_node_output(*node)[-400:]}") for node in exited
    ]
    violations += [
        ("crash", f"{node} panicked")
        for node in cluster.nodes
        if "panicked" in cluster.read_node_output(*node)
    ]
    print(
        f"ledger: {samples[-1]['cluster']} {samples[-1]['runs']}; {len(samples)} samples; generations: {len(cluster.list_generations())}"
    )
    print(f"slowest request: {max(record['latency'] for record in records):.3f} s")
    cluster.check_gate()
    if options.output_directory:
        options.output_directory.mkdir(parents=True, exist_ok=True)
        record = {
            "requests": records,
            "events": events,
            "verdicts": cluster.verdicts,
            "provider_calls": provider_calls,
        }
        (options.output_directory / "record.json").write_text(json.dumps(record))
        (options.output_directory / "report.txt").write_text(cluster.run_command("report"))
        for role, name in cluster.nodes:
            (options.output_directory / f"{role}-{name}.log").write_text(
                cluster.read_node_output(role, name)
            )
    counts = collections.Counter()
    for promise, description in violations:
        counts[promise] += 1
        if counts[promise] <= 8:
            print(f"{promise}: {description[:600]}")
    return {}, dict(counts)


case.run_test(test_case, assign_group_ids)
