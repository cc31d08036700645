"""Starts Vendure in production, and says how to shadow it."""

import shutil
import tomllib
from pathlib import Path

import psycopg
from cluster import Service, format_address
from harness.host import Host, find_free_port
from scoring import Truth
from services import build_service_config
from support import INSTALL_DIRECTORY, Traffic, start_provider

from . import traffic

SOURCE_DIRECTORY = Path(__file__).resolve().parent
THINK_SECONDS = 0.5
SAMPLE_REQUEST_COUNT = 120


def start_vendure(host: Host, seed: int, request_count: int) -> Service:
    port, recorder_port = find_free_port(), find_free_port()
    database_url = host.start_postgres(find_free_port())
    module_directory = INSTALL_DIRECTORY / "vendure" / "node_modules"
    environment = {
        "COOKIE_SECRET": "an invented secret",
        "DATABASE_URL": database_url,
        "NODE_PATH": str(module_directory),
        "PAYMENT_URL": f"http://{format_address(recorder_port)}",
        "PORT": str(port),
        "VENDURE_DISABLE_TELEMETRY": "true",
    }
    node_program = str(Path(shutil.which("node") or "node").resolve())
    command = [node_program, str(SOURCE_DIRECTORY / "app" / "main.cjs")]
    host.run(*command, "populate", environment=environment)
    with psycopg.connect(database_url) as connection:
        connection.execute('UPDATE global_settings SET "trackInventory" = true')
        connection.execute(
            'UPDATE stock_level SET "stockOnHand" ='
            ' CASE WHEN "productVariantId" > %s THEN 10 ELSE 50000 END',
            [traffic.ORDERED_VARIANT_COUNT],
        )
    host.start("vendure-worker", *command, "worker", environment=environment)
    host.start("vendure", *command, "server", port=port, environment=environment)
    url = f"http://{format_address(port)}"
    customers = traffic.register_customers(url, request_count, seed)

    def send_traffic(gateway_urls: list[str], is_sample: bool) -> Truth:
        requests = Traffic(gateway_urls, THINK_SECONDS)
        actors = customers
        if is_sample:
            actors = traffic.register_customers(url, SAMPLE_REQUEST_COUNT, seed, len(customers))
        traffic.send_traffic(requests, actors, seed)
        return requests.truth

    worker = {"command": [*command, "worker"], "readiness_output": "the worker is ready"}
    v1 = {
        "command": [*command, "server"],
        "environment": environment,
        "mounts": [node_program, str(module_directory), str(SOURCE_DIRECTORY / "app")],
        "port": port,
        "readiness_path": "/health",
        "startup_timeout": "5m",
        "process": {"worker": worker},
    }
    v2 = {"extends": "v1", "environment": {"HAS_REGRESSIONS": "1"}}
    config = build_service_config(database_url, {"cookie": "session"}, {"v1": v1, "v2": v2})
    config["database"]["snapshot"] = {"method": "follow"}
    policy = (SOURCE_DIRECTORY / "policy.toml").read_text()
    return Service(
        port,
        {recorder_port: start_provider(host)},
        config,
        policy_review={},
        send_traffic=send_traffic,
        regressions=traffic.REGRESSIONS,
        policy=tomllib.loads(policy),
        personal_values=[traffic.EMAIL_NAME, "Okonkwo", "Larkspur", "correct-horse"],
    )
