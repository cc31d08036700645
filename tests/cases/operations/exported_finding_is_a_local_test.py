"""`shadowtee export` writes a file that `shadowtee test` replays without a cluster or a key.

Trigger:  another writer changes a price between two orders of a session. v2 charges one cent more
          above 500. The response has a tokenized text of the service's own, and `audit` is too large.
Expected: v2 fails, and a fixed build passes. A build that also reads `coupons`, which the file
          lacks, is inconclusive although it answers as production did, and passes on a file with
          that table. A build whose migration reads it is inconclusive too. The file has no planted
          value. A damaged or oversized file is an error.
"""

import json
import os
import resource
import shutil
import subprocess
from pathlib import Path
from xml.etree import ElementTree

from cluster import SYSTEM_PYTHON, Request, Response, stop_process
from user_cluster import Case, UserCluster, exit_with_result

PLANTED_VALUES = ["Wilhelmina", "Oyelaran", "4111111111111111", "Kestrel-sandbox-secret"]
MEMORY_LIMIT_BYTES = 1 << 30
MIGRATION_SCRIPT = """import os, psycopg2
with psycopg2.connect(os.environ["DATABASE_URL"]) as connection:
    connection.cursor().execute("CREATE TABLE discounts AS TABLE coupons")"""

case = Case(
    """
    inbound."POST /orders".keep = ["response.total", "response.order"]
    inbound."GET /audit".keep = ["response.count"]
    outbound."POST /charges".keep = ["request.amount", "response.is_paid"]
    table.items.keep = ["id", "price", "doubled"]
    table.orders.keep = ["id", "item_id", "total"]
    table.coupons.keep = ["id"]
    table.audit.keep = ["id"]
    """,
    settings={"replay.candidate": '"v2"'},
    environment={"PROVIDER_KEY": PLANTED_VALUES[3]},
    schema=f"""
    CREATE TABLE suppliers (name text PRIMARY KEY);
    CREATE TABLE items (id int PRIMARY KEY, price int, supplier text REFERENCES suppliers,
                        doubled int GENERATED ALWAYS AS (price * 2) STORED);
    CREATE TABLE orders (id serial PRIMARY KEY, item_id int REFERENCES items, total int, name text)
        PARTITION BY HASH (id);
    CREATE TABLE orders_0 PARTITION OF orders FOR VALUES WITH (MODULUS 1, REMAINDER 0);
    CREATE TABLE coupons (id int PRIMARY KEY);
    CREATE TABLE audit (id int PRIMARY KEY);
    CREATE VIEW prices AS SELECT id, price, supplier FROM items;
    INSERT INTO suppliers VALUES ('{PLANTED_VALUES[1]}');
    INSERT INTO items VALUES (1, 500, '{PLANTED_VALUES[1]}');
    INSERT INTO coupons VALUES (1);
    INSERT INTO audit SELECT generate_series(1, 20000);
    """,
)


@case.add_provider_route("POST /charges")
def create_charge(request: Request) -> Response:
    return Response({"is_paid": True})


@case.add_route("POST /orders")
def create_order(request: Request) -> Response:
    order = request.parse_json()
    item = request.execute_sql("SELECT price, supplier FROM prices")[0]
    total = item["price"] + (request.is_regressed and item["price"] > 500)
    if os.environ.get("SERVICE_VERSION") == "coupons":
        request.execute_sql("SELECT id FROM coupons")
    headers = {"x-provider-key": os.environ["PROVIDER_KEY"]}
    request.call_provider("POST", "/charges", {"amount": total, "card": order["card"]}, headers)
    statement = "INSERT INTO orders (item_id, total, name) VALUES (1, %s, %s) RETURNING id"
    order_id = request.execute_sql(statement, total, order["name"])[0]["id"]
    return Response(
        {"order": order_id, "total": total, "from": item["supplier"], "note": "Thank you kindly"}
    )


@case.add_route("GET /audit")
def count_audit_rows(request: Request) -> Response:
    return Response(request.execute_sql("SELECT count(*) FROM audit")[0])


def export_file(cluster: UserCluster, name: str, *options: str) -> dict:
    arguments = ["export", "--json", "--max-table-size", "200KiB", "--output", name, *options]
    result = json.loads(cluster.run_command(*arguments))
    return {key: result[key] for key in ("request_count", "unverifiable_count", "omitted_tables")}


def create_checkout(cluster: UserCluster) -> Path:
    """Stop the cluster and delete its key. Return a directory with a configuration without nodes."""
    stop_process(cluster.shadow_process)
    (cluster.directory / "masking.key").unlink()
    shutil.rmtree(cluster.directory / "data")
    sections = ("service.", "replay.", "egress.", "database.addresses")
    lines = (cluster.directory / "shadowtee.toml").read_text().splitlines()
    lines = [line for line in lines if line.startswith(sections)]
    for name in ("fixed", "coupons", "migrated"):
        own_lines = [line for line in lines if line.startswith("service.v2.")]
        lines += [line.replace("v2", name, 1).replace('"v2"', f'"{name}"') for line in own_lines]
    migration_command = json.dumps([SYSTEM_PYTHON, "-c", MIGRATION_SCRIPT])
    lines.append(f"service.migrated.migration_command = {migration_command}")
    directory = cluster.directory / "checkout"
    directory.mkdir()
    (directory / "shadowtee.toml").write_text("\n".join(lines))
    return directory


def run_test_file(cluster: UserCluster, directory: Path, name: str, candidate: str) -> dict:
    arguments = ["test", f"../{name}", "--candidate", candidate, "--json", "--junit", "junit.xml"]
    result = subprocess.run([cluster.binary, *arguments], cwd=directory, stdout=subprocess.PIPE)
    report = json.loads(result.stdout)
    print(f"{name} on {candidate}: {report['gate']['reasons']}")
    cases = ElementTree.parse(directory / "junit.xml").iter("testcase")
    return {
        "status": result.returncode,
        "verdicts": {kind: count for kind, count in report["verdicts"].items() if count},
        "failed": [it.get("name") for it in cases if it.find("failure") is not None],
        "names_coupons": any("public.coupons" in it for it in report["gate"]["reasons"]),
    }


def read_error(cluster: UserCluster, content: bytes, size: int = 0) -> tuple[int, str]:
    """Return the exit status and the reason for a file with `content`, extended to `size` bytes."""
    path = cluster.directory / "invalid.shadowtee"
    path.write_bytes(content)
    os.truncate(path, max(size, len(content)))
    result = subprocess.run(
        [cluster.binary, "test", path],
        capture_output=True,
        text=True,
        preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_DATA, (MEMORY_LIMIT_BYTES,) * 2),
    )
    return result.returncode, result.stderr.partition(f"{path}: ")[2].split(":")[0].strip()


def count_leaks(cluster: UserCluster, values: list[str]) -> int:
    (cluster.directory / "values.txt").write_text("\n".join(values))
    arguments = ["scan", "--json", "--values", "values.txt", "--key-file", "masking.key"]
    return json.loads(cluster.run_command(*arguments, "finding", "sample"))["leak_count"]


def test_case(cluster: UserCluster) -> None:
    order = {"name": PLANTED_VALUES[0], "card": PLANTED_VALUES[2]}
    cluster.send_request("order", "POST", "/orders", order, session="customer")
    cluster.execute_sql("UPDATE items SET price = 700")
    cluster.send_request("order", "POST", "/orders", order, session="customer")
    cluster.send_request("audit", "GET", "/audit", session="customer")
    cluster.replay_traffic("v2")
    actual = {
        "finding": export_file(cluster, "finding", "--finding", "1"),
        "sample": export_file(cluster, "sample", "--sample", "5", "--table", "public.coupons"),
        "leak_count": count_leaks(cluster, PLANTED_VALUES),
    }
    # The scan reads the rows and the captures: it finds the token that both have.
    token = json.loads(cluster.export_captures()[1]["response"]["body"])["from"]
    actual["finds_token"] = count_leaks(cluster, [token]) >= 6

    directory = create_checkout(cluster)
    runs = [("finding", name) for name in ("v2", "fixed", "coupons", "migrated")]
    runs.append(("sample", "coupons"))
    actual["tests"] = [run_test_file(cluster, directory, *run) for run in runs]
    content = (cluster.directory / "finding").read_bytes()
    # A frame header that declares 1 TiB of content.
    large_frame = content[:4] + b"\xe0" + (1 << 40).to_bytes(8, "little") + content[13:]
    actual["errors"] = [
        read_error(cluster, content[:-100]),
        read_error(cluster, content, size=8 << 30),
        read_error(cluster, large_frame),
    ]

    exported = {"request_count": 2, "unverifiable_count": 0}
    passed = {"status": 0, "verdicts": {"match": 2}, "failed": [], "names_coupons": False}
    inconclusive = {
        "status": 1,
        "verdicts": {"inconclusive": 2},
        "failed": ["conclusive verdicts", "comparisons"],
        "names_coupons": True,
    }
    expected = {
        "finding": exported
        | {"omitted_tables": ["public.audit", "public.coupons", "public.suppliers"]},
        "sample": exported | {"omitted_tables": ["public.audit", "public.suppliers"]},
        "leak_count": 0,
        "finds_token": True,
        "tests": [
            passed
            | {"status": 1, "verdicts": {"match": 1, "mismatch": 1}, "failed": ["POST /orders"]},
            passed,
            inconclusive,
            inconclusive,
            passed,
        ],
        "errors": [
            (2, "it is damaged"),
            (2, "it exceeds the limit of 256 MiB on disk"),
            (2, "it exceeds the limit of 256 MiB after decompression"),
        ],
    }
    exit_with_result(expected, actual)


case.run_test(test_case)
