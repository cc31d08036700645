"""Starts pretix in production, and says how to shadow it."""

import json
import socketserver
import threading
import tomllib
from pathlib import Path

from cluster import Service, format_address
from harness.host import Host, find_free_port, show_progress
from scoring import Truth
from services import build_service_config
from support import INSTALL_DIRECTORY, Traffic, start_provider

from . import traffic

SOURCE_DIRECTORY = Path(__file__).resolve().parent
PYTHON_PREFIX = INSTALL_DIRECTORY / "pretix"
PYTHON_COMMAND = [str(PYTHON_PREFIX / "bin" / "python"), "-m"]
THINK_SECONDS = 0.4
SAMPLE_RESELLER_COUNT = 4


class MailHandler(socketserver.StreamRequestHandler):
    """Accepts and discards email."""

    def handle(self) -> None:
        self.wfile.write(b"220 mail.test\r\n")
        for line in self.rfile:
            if line.upper().startswith(b"DATA"):
                self.wfile.write(b"354 Continue\r\n")
                while self.rfile.readline() not in (b".\r\n", b""):
                    pass
            self.wfile.write(b"221 Bye\r\n" if line.upper().startswith(b"QUIT") else b"250 OK\r\n")


def start_mail_server(host: Host) -> int:
    port = find_free_port()
    server = socketserver.ThreadingTCPServer(("127.0.0.1", port), MailHandler)
    server.daemon_threads = True
    threading.Thread(target=server.serve_forever, daemon=True).start()
    host.callback(server.shutdown)
    return port


def create_schema(host: Host, database_url: str, environment: dict[str, str]) -> None:
    """Run pretix's migrations. They take minutes, so their result is kept with the installation."""
    dump_path = PYTHON_PREFIX / "migrated.sql"
    if dump_path.exists():
        host.run("psql", "--set=ON_ERROR_STOP=1", f"--file={dump_path}", database_url)
    else:
        show_progress("  migrating")
        host.run(*PYTHON_COMMAND, "pretix", "migrate", environment=environment)
        dump_path.write_text(host.run("pg_dump", database_url))


def start_pretix(host: Host, seed: int, request_count: int) -> Service:
    port, database_port, redis_port, recorder_port = (find_free_port() for _ in range(4))
    database_url, mail_port = host.start_postgres(database_port), start_mail_server(host)
    redis_options = ["--bind", "127.0.0.1", "--port", redis_port, "--save", ""]
    host.start("redis", "redis-server", *redis_options, port=redis_port)
    redis_url = f"redis://{format_address(redis_port)}"
    sandbox_environment = {
        "DJANGO_SETTINGS_MODULE": "shop_settings",
        "PRETIX_CELERY_BACKEND": f"{redis_url}/2",
        "PRETIX_CELERY_BROKER": f"{redis_url}/1",
        "PRETIX_DATABASE_BACKEND": "postgresql",
        "PRETIX_DATABASE_HOST": "127.0.0.1",
        "PRETIX_DATABASE_NAME": "shop",
        "PRETIX_DATABASE_PORT": str(database_port),
        "PRETIX_DATABASE_USER": "shop",
        "PRETIX_DJANGO_SECRET": "an-invented-secret-with-at-least-fifty-characters-0123456789",
        "PRETIX_MAIL_HOST": "127.0.0.1",
        "PRETIX_MAIL_PORT": str(mail_port),
        "PRETIX_PRETIX_ALLOW_HTTP_TO_PRIVATE_NETWORKS": "on",
        "PRETIX_PRETIX_DATADIR": "/tmp/pretix",
        "PRETIX_PRETIX_ECB_RATES": "off",
        "PRETIX_PRETIX_URL": f"http://{traffic.HOST}",
        "PRETIX_REDIS_LOCATION": f"{redis_url}/0",
        "PYTHONDONTWRITEBYTECODE": "1",
        "PYTHONPATH": str(SOURCE_DIRECTORY / "app"),
    }
    data_directory = {"PRETIX_PRETIX_DATADIR": str(host.directory / "pretix-data")}
    environment = sandbox_environment | data_directory | {"C_FORCE_ROOT": "1"}
    create_schema(host, database_url, environment)
    webhook_url = f"http://{format_address(recorder_port)}/hooks/orders"
    token_count = traffic.SCANNER_COUNT + traffic.count_resellers(request_count)
    seed_command = [*PYTHON_COMMAND, "seed", webhook_url, token_count]
    tokens = json.loads(host.run(*seed_command, environment=environment))
    server_command = [*PYTHON_COMMAND, "gunicorn", "pretix.wsgi", "--preload"]
    server_command += ["--no-control-socket", f"--bind={format_address(port)}"]
    worker_command = [*PYTHON_COMMAND, "celery", "--app=pretix.celery_app", "worker"]
    worker_command += ["--loglevel=info"]
    host.start("pretix-worker", *worker_command, "--concurrency=3", environment=environment)
    host.start("pretix", *server_command, "--workers=3", port=port, environment=environment)

    def send_traffic(gateway_urls: list[str], is_sample: bool) -> Truth:
        requests = Traffic(gateway_urls, THINK_SECONDS)
        sample_tokens = tokens[: traffic.SCANNER_COUNT + SAMPLE_RESELLER_COUNT]
        client_tokens, client_seed = (sample_tokens, -1 - seed) if is_sample else (tokens, seed)
        traffic.BoxOffice(requests, client_tokens, client_seed).send_traffic()
        return requests.truth

    # A sandbox has one request in flight, so it needs fewer processes than production.
    worker = {"command": [*worker_command, "--concurrency=1"], "readiness_output": " ready."}
    v1 = {
        "command": server_command,
        "environment": sandbox_environment,
        "mounts": [str(PYTHON_PREFIX), str(SOURCE_DIRECTORY / "app")],
        "port": port,
        "addresses": [f"{traffic.HOST}:80"],
        "readiness_path": "/healthcheck/",
        "startup_timeout": "5m",
        "process": {"worker": worker},
    }
    v2 = {"extends": "v1", "environment": {"HAS_REGRESSIONS": "1"}}
    config = build_service_config(database_url, {}, {"v1": v1, "v2": v2})
    config["capture"]["session_key"] = [{"header": "authorization"}, {"cookie": "pretix_session"}]
    config["database"]["snapshot"] = {"method": "follow"}
    # It has only caches and the queue, so each copy starts empty.
    config["database"]["redis"] = {"redis": {"addresses": [format_address(redis_port)]}}
    config["egress"] = {"smtp": {"mail": {"addresses": [format_address(mail_port)]}}}
    return Service(
        port,
        {recorder_port: start_provider(host)},
        config,
        policy_review={},
        send_traffic=send_traffic,
        regressions=traffic.REGRESSIONS,
        policy=tomllib.loads((SOURCE_DIRECTORY / "policy.toml").read_text()),
        personal_values=[traffic.FAMILY_NAME, traffic.STREET, traffic.CITY, *tokens],
    )
