"""Starts the kiosk in production, and says how to shadow it."""

import asyncio
import json
import sys
import tomllib

import psycopg
import redis
from cluster import Service, format_address
from harness.host import Host, find_free_port
from kiosk import traffic
from scoring import Truth
from services import PYTHON_COMMAND, PYTHON_MOUNTS, SOURCE_DIRECTORY, build_service_config

KIOSK_DIRECTORY = SOURCE_DIRECTORY / "kiosk"
KAFKA_ADDRESS = "kafka.test:9092"


def generate_stubs(host: Host) -> str:
    """Compile the protocol, and return the directory of its modules and its descriptor set."""
    output_directory = host.directory / "generated"
    output_directory.mkdir()
    host.run(
        *(*PYTHON_COMMAND, "grpc_tools.protoc", f"-I{KIOSK_DIRECTORY}", "kiosk.proto"),
        *(f"--python_out={output_directory}", f"--grpc_python_out={output_directory}"),
        f"--descriptor_set_out={output_directory}/kiosk.binpb",
    )
    sys.path.append(str(output_directory))
    return str(output_directory)


def start_redis(host: Host, customer_count: int) -> str:
    """Start Redis with the carts of returning customers, and return its address."""
    port = find_free_port()
    host.start(
        "redis", "redis-server", "--bind", "127.0.0.1", "--port", port, "--save", "", port=port
    )
    with redis.Redis("127.0.0.1", port) as client:
        for index in range(customer_count):
            for product_id, quantity in traffic.get_saved_cart(index).items():
                client.hset(
                    f"cart:{traffic.format_customer(index)}", str(product_id), str(quantity)
                )
    return format_address(port)


def start_kiosk(host: Host, seed: int, seconds: int, request_rate: int = 10) -> Service:
    session_rate = max(round(request_rate / traffic.REQUESTS_PER_SESSION), 1)
    port, database_url = find_free_port(), host.start_postgres(find_free_port())
    with psycopg.connect(database_url) as connection:
        connection.execute((KIOSK_DIRECTORY / "schema.sql").read_bytes())
    redis_address, stub_directory = start_redis(host, session_rate * seconds), generate_stubs(host)
    command = [*PYTHON_COMMAND, "kiosk.service"]
    environment = {
        "DATABASE_URL": database_url,
        "KAFKA_SETTINGS": json.dumps({"bootstrap.servers": KAFKA_ADDRESS}),
        "LISTEN_ADDRESS": format_address(port),
        "PYTHONDONTWRITEBYTECODE": "1",
        "PYTHONPATH": f"{SOURCE_DIRECTORY}:{stub_directory}",
        "REDIS_URL": f"redis://{redis_address}",
        "VERSION": "production",
    }
    # Production publishes to the mock cluster inside librdkafka.
    mock_cluster = {"KAFKA_SETTINGS": json.dumps({"test.mock.num.brokers": 1})}
    host.start("kiosk", *command, port=port, environment=environment | mock_cluster)

    def send_traffic(gateway_urls: list[str], _is_sample: bool) -> Truth:
        sessions = traffic.send_traffic(gateway_urls, seed, session_rate * seconds, session_rate)
        return asyncio.run(sessions)

    v1 = {
        "command": command,
        "environment": environment,
        "mounts": [*PYTHON_MOUNTS, stub_directory],
        "port": port,
    }
    v2 = v1 | {"environment": environment | {"VERSION": "regressed"}}
    config = build_service_config(database_url, {"header": "x-customer"}, {"v1": v1, "v2": v2})
    config["database"]["snapshot"] = {"method": "follow"}
    config["database"]["redis"] = {
        "carts": {"source_url": environment["REDIS_URL"], "addresses": [redis_address]}
    }
    config["egress"] = {"kafka": {"bus": {"addresses": [KAFKA_ADDRESS]}}}
    return Service(
        port,
        provider_ports={},
        config=config,
        policy_review={},
        send_traffic=send_traffic,
        regressions=traffic.REGRESSIONS,
        policy=tomllib.loads((KIOSK_DIRECTORY / "policy.toml").read_text()),
        personal_values=[traffic.EMAIL_NAME, *map(traffic.format_customer, range(20))],
    )
