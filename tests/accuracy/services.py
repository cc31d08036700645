"""Starts each service in production, and says how to shadow it."""

import asyncio
import hashlib
import json
import sys
from pathlib import Path
from typing import Any

from cluster import Service, format_address
from harness.host import Host, find_free_port
from pantry import traffic as pantry_traffic
from scoring import CHECKOUT_REGRESSIONS, Truth, build_checkout_truth

SOURCE_DIRECTORY = Path(__file__).resolve().parent
EXAMPLES_DIRECTORY = SOURCE_DIRECTORY.parents[1] / "examples"
SAMPLE_SECONDS = 10
# A sandbox does not follow a symbolic link that leads out of its mounts.
PYTHON_PREFIX = Path(sys.prefix).resolve()
PYTHON_COMMAND = [str(PYTHON_PREFIX / "bin" / Path(sys.executable).name), "-m"]
PYTHON_MOUNTS = sorted({str(SOURCE_DIRECTORY), str(PYTHON_PREFIX), sys.base_prefix} - {"/usr"})


def build_service_config(
    database_url: str, session_key: dict[str, str], versions: dict[str, Any]
) -> dict[str, Any]:
    database_address = database_url.split("@")[1].split("/")[0]
    return {
        "capture": {"session_key": session_key},
        "database": {"source_url": database_url, "addresses": [database_address]},
        "replay": {"candidate": "v2", "control": "v1"},
        "service": versions,
    }


def start_checkout(
    host: Host, program_directory: Path, seed: int, seconds: int, request_rate: int = 500
) -> Service:
    """Start the Rust example."""
    program = str(program_directory / "shadowtee-example")
    port, database_url = find_free_port(), host.start_postgres(find_free_port())
    environment = {
        "DATABASE_URL": database_url,
        "LISTEN_ADDRESS": format_address(port),
        "PROVIDER_API_KEY": "invented-key",
    }
    provider_ports = {}
    for provider in ("payment", "sms"):
        recorder_port, provider_port = find_free_port(), find_free_port()
        options = ["--listen", format_address(provider_port), "--journal", f"{provider}.jsonl"]
        host.start(provider, program, f"{provider}-provider", *options, port=provider_port)
        environment[f"{provider.upper()}_URL"] = f"http://{format_address(recorder_port)}"
        provider_ports[recorder_port] = provider_port
    host.run(program, "seed", environment=environment)
    v1, v2 = (
        {
            "command": [program, "checkout", "--version", version],
            "environment": environment,
            "mounts": [program],
            "port": port,
        }
        for version in ("v1", "v2")
    )
    host.start("checkout", program, "checkout", "--version=v1", port=port, environment=environment)

    def send_traffic(gateway_urls: list[str], is_sample: bool) -> Truth:
        summary = host.run(
            *(program, "traffic", "--urls", ",".join(gateway_urls), "--journal", "traffic.jsonl"),
            *("--seed", seed + is_sample, "--rate", 100 if is_sample else request_rate),
            *("--duration", f"{SAMPLE_SECONDS if is_sample else seconds}s"),
        )
        if json.loads(summary)["error_count"] > 0:
            raise RuntimeError(f"production answered wrongly: {summary}")
        records = map(json.loads, (host.directory / "traffic.jsonl").read_text().splitlines())
        return {
            record["request_id"]: build_checkout_truth(record["step"], record["regressions"])
            for record in records
        }

    versions = {"v1": v1, "v2": v2 | {"migration_command": [program, "migrate"]}}
    config = build_service_config(database_url, {"header": "x-customer-id"}, versions)
    return Service(port, provider_ports, config, {}, send_traffic, CHECKOUT_REGRESSIONS)


def build_pantry_review() -> dict[str, Any]:
    # A redacted password is a constant, so every stored hash must be that constant's.
    digest = hashlib.pbkdf2_hmac("sha256", b"Redacted-0000", b"salt", 100).hex()
    return {
        "table": {"customers": {"redact_as": {"password_hash": f"pbkdf2$salt${digest}"}}},
        # The service branches on these.
        "inbound": {
            "POST /signup": {"keep": ["request.source"]},
            "POST /orders/{order_id}/cancel": {"keep": ["request.reason"]},
            "POST /baskets/{basket_id}/checkout": {
                "keep": ["request.coupon_code", "request.packing", "request.slot"]
            },
        },
    }


def start_pantry(
    host: Host, seed: int, seconds: int, request_rate: int = 200, *, has_context: bool
) -> Service:
    """Start the Python service."""
    port, database_url = find_free_port(), host.start_postgres(find_free_port())
    provider_port, stripe_port, twilio_port = (find_free_port() for _ in range(3))
    environment = {
        "DATABASE_URL": database_url,
        "JWT_SECRET": "an invented secret of at least 32 bytes",
        "PROPAGATE_CONTEXT": str(int(has_context)),
        "PROVIDER_API_KEY": "sk_test_invented",
        "PYTHONDONTWRITEBYTECODE": "1",
        "PYTHONPATH": str(SOURCE_DIRECTORY),
        "STRIPE_URL": f"http://{format_address(stripe_port)}",
        "TWILIO_URL": f"http://{format_address(twilio_port)}",
    }
    host.start(
        "providers",
        *(*PYTHON_COMMAND, "pantry.providers", provider_port),
        port=provider_port,
        environment=environment,
    )
    host.run(*PYTHON_COMMAND, "pantry.database", "seed", environment=environment)
    server_options = ["--workers=3", "--threads=5", "--keep-alive=300", "--no-control-socket"]
    v1: dict[str, Any] = {
        "command": [
            *PYTHON_COMMAND,
            "gunicorn",
            *server_options,
            f"--bind={format_address(port)}",
            "pantry.app:app",
        ],
        "environment": environment,
        "mounts": PYTHON_MOUNTS,
        "port": port,
        "readiness_path": "/products?category=dairy&sort=id",
    }
    v2 = v1 | {
        "environment": environment | {"PANTRY_VERSION": "v2"},
        "migration_command": [*PYTHON_COMMAND, "pantry.database", "migrate"],
    }
    host.start("pantry", *v1["command"], port=port, environment=environment)

    def send_traffic(gateway_urls: list[str], is_sample: bool) -> Truth:
        provider_url = f"http://{format_address(provider_port)}"
        traffic = pantry_traffic.Traffic(
            gateway_urls, provider_url, environment["JWT_SECRET"], seed
        )
        rate = max(round(request_rate / pantry_traffic.REQUESTS_PER_SESSION), 1)
        sample_count = rate * SAMPLE_SECONDS
        indexes = (
            range(sample_count) if is_sample else range(sample_count, sample_count + rate * seconds)
        )
        asyncio.run(pantry_traffic.send_traffic(traffic, indexes, rate))
        return traffic.truth

    config = build_service_config(database_url, {"cookie": "sid"}, {"v1": v1, "v2": v2})
    config["replay"]["jwt"] = {"secret_variable": "JWT_SECRET"}
    provider_ports = {stripe_port: provider_port, twilio_port: provider_port}
    review = build_pantry_review()
    return Service(port, provider_ports, config, review, send_traffic, pantry_traffic.REGRESSIONS)
