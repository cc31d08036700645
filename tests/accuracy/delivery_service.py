"""Starts the delivery marketplace in production, and says how to shadow it."""

import asyncio
import json
import tomllib
from collections.abc import Set
from typing import Any

from cluster import Service, format_address
from delivery import dataset, regressions
from delivery.traffic.generator import Generator
from delivery.traffic.providers import WEBHOOK_SECRET
from harness.host import Host, find_free_port
from scoring import RequestTruth, Truth
from services import PYTHON_COMMAND, PYTHON_MOUNTS, SOURCE_DIRECTORY, build_service_config

PROVIDERS = ["PAYMENTS", "MESSAGES", "BACKUP_MESSAGES", "PARTNER"]
# Each restaurant adds a kitchen and a courier, which poll once a second.
REQUEST_RATE_PER_RESTAURANT = 16
REQUEST_RATE_PER_PROCESS = 200


def build_truth(routes: dict[str, str], journal: list[Any]) -> Truth:
    """Join the clients' list of requests with production's journal."""
    records = {record["request_id"]: record for record in journal}
    return {
        request_id: RequestTruth(
            route,
            has_effects=not route.startswith("GET ") or route == regressions.QUOTE_ROUTE,
            regressions=records.get(request_id, {}).get("regressions", ()),
            optional_fields=regressions.OPTIONAL_FIELDS.get(route),
            tags=records.get(request_id, {}).get("tags", ()),
        )
        for request_id, route in routes.items()
    }


def read_policy(features: Set[str]) -> dict[str, Any]:
    policy = tomllib.loads((SOURCE_DIRECTORY / "delivery" / "policy.toml").read_text())
    if not {"signatures", "signature_setting"} <= features:
        del policy["signature"]
    return policy


def list_personal_values() -> list[str]:
    people = [dataset.Person(id) for id in range(1, 21)]
    values = [value for person in people for value in (person.email, person.password)]
    return [*values, *dataset.FAMILY_NAMES, *dataset.STREETS, "Isobel"]


def start_delivery(
    host: Host,
    seed: int,
    seconds: int,
    request_rate: int = 200,
    *,
    request_count: int,
    features: Set[str],
) -> Service:
    port, database_url = find_free_port(), host.start_postgres(find_free_port())
    # Nothing listens on `metrics_port`, and only the regressed candidate connects to it.
    provider_port, metrics_port = find_free_port(), find_free_port()
    recorder_ports = {provider: find_free_port() for provider in PROVIDERS}
    marketplace = dataset.Marketplace(max(request_rate // REQUEST_RATE_PER_RESTAURANT, 4))
    dataset.create_database(database_url, marketplace, features)
    environment = {
        "DATABASE_URL": database_url,
        "FEATURES": " ".join(sorted(features)),
        "METRICS_PORT": str(metrics_port),
        "PYTHONDONTWRITEBYTECODE": "1",
        "PYTHONPATH": str(SOURCE_DIRECTORY),
        "RETIRED_TERMINAL_KEY": "an invented key that was retired",
        "TERMINAL_KEY": "an invented key of the kitchens' terminals",
        "WEBHOOK_SECRET": WEBHOOK_SECRET,
    } | {f"{name}_URL": f"http://{format_address(port)}" for name, port in recorder_ports.items()}
    process_count = max(request_rate // REQUEST_RATE_PER_PROCESS, 3)
    command = [
        *(*PYTHON_COMMAND, "gunicorn", "--config=python:delivery.service.app", "--preload"),
        *(["--threads=8", f"--workers={process_count}"] if "processes" in features else []),
        *([] if "processes" in features else ["--threads=24"]),
        *("--keep-alive=300", "--no-control-socket", f"--bind={format_address(port)}"),
        "delivery.service.app:app",
    ]

    def describe_version(version: str) -> dict[str, Any]:
        description = {
            "command": command,
            "environment": environment | {"VERSION": version},
            "mounts": PYTHON_MOUNTS,
            "port": port,
            "readiness_path": "/health",
        }
        if version != "production" and "migration" in features:
            description["migration_command"] = [*PYTHON_COMMAND, "delivery.service.migration"]
        return description

    journal_path = host.directory / "production-journal.jsonl"
    journal_path.touch()
    production_variables = {"VERSION": "production", "JOURNAL_PATH": str(journal_path)}
    host.start("delivery", *command, port=port, environment=environment | production_variables)
    generator = Generator(
        *(marketplace, features, database_url, provider_port),
        *(seed, request_rate, seconds, request_count),
    )

    def send_traffic(gateway_urls: list[str], _is_sample: bool) -> Truth:
        routes = asyncio.run(generator.send_traffic(gateway_urls))
        journal = [json.loads(line) for line in journal_path.read_text().splitlines()]
        return build_truth(routes, journal)

    versions = {"v1": "production", "v2": "regressed", "v2-unchanged": "unchanged"}
    services = {name: describe_version(version) for name, version in versions.items()}
    config = build_service_config(database_url, {"cookie": "sid"}, services)
    config["database"]["snapshot"] = {"method": "follow"}
    return Service(
        port,
        dict.fromkeys(recorder_ports.values(), provider_port),
        config,
        policy_review={},
        send_traffic=send_traffic,
        regressions=regressions.select_regressions(features, metrics_port),
        unchanged_candidate="v2-unchanged",
        policy=read_policy(features),
        racy_route=regressions.CONCURRENCY_ROUTE if "concurrency" in features else None,
        personal_values=list_personal_values(),
    )
