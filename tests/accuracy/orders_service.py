"""Starts the order service of `examples/orders` in production, and says how to shadow it."""

import json
import tomllib
from pathlib import Path
from typing import Any

from cluster import Service, format_address
from harness.host import Host, find_free_port
from scoring import RequestTruth, Truth
from services import EXAMPLES_DIRECTORY, build_service_config

REGRESSIONS = {
    "wrong_queue_position": r"response body\.queue_position",
    "wrong_commission": r"rows ledger_entries\.commission_cents",
    "credit_in_wrong_unit": r"response body\.credit_cents",
    "wrong_dropoff": r"response body\.dropoff|rows orders\.dropoff",
    "omitted_refund": r"rows ledger_entries\b.*",
    "misread_new_column": r"response body\.preparation_minutes",
    "wrong_late_call": r"calls POST \S+/v1/messages body\.preparation_minutes",
}


def start_orders(
    host: Host, program_directory: Path, seed: int, seconds: int, request_rate: int = 50
) -> Service:
    program = str(program_directory / "example-orders")
    port, provider_port, recorder_port = (find_free_port() for _ in range(3))
    database_url = host.start_postgres(find_free_port())
    environment = {
        "DATABASE_URL": database_url,
        "LISTEN_ADDRESS": format_address(port),
        "PROVIDER_URL": f"http://{format_address(recorder_port)}",
    }
    provider_command = [program, "provider", "--listen", format_address(provider_port)]
    host.start("provider", *provider_command, port=provider_port)
    host.run(program, "seed", environment=environment)
    host.start("orders", program, "serve", "--version=v1", port=port, environment=environment)

    def describe_version(version: str) -> dict[str, Any]:
        migration = {} if version == "v1" else {"migration_command": [program, "migrate"]}
        return {
            "command": [program, "serve", "--version", version],
            "environment": environment,
            "mounts": [program],
            "port": port,
            "readiness_path": "/health",
            **migration,
        }

    def send_traffic(gateway_urls: list[str], _is_sample: bool) -> Truth:
        journal = host.run(
            *(program, "traffic", "--urls", ",".join(gateway_urls), "--seed", seed),
            *("--rate", request_rate, "--duration", f"{seconds}s"),
            environment=environment,
        )
        return {
            record["request_id"]: RequestTruth(
                record["route"], record["route"].startswith("POST "), record["regressions"]
            )
            for record in map(json.loads, journal.splitlines())
        }

    versions = {version: describe_version(version) for version in ("v1", "v2", "v2-fixed")}
    config = build_service_config(database_url, {"header": "x-session-id"}, versions)
    config["database"]["snapshot"] = {"method": "follow"}
    return Service(
        port,
        {recorder_port: provider_port},
        config,
        policy_review={},
        send_traffic=send_traffic,
        regressions=REGRESSIONS,
        unchanged_candidate="v2-fixed",
        policy=tomllib.loads((EXAMPLES_DIRECTORY / "orders" / "policy.toml").read_text()),
    )
