"""Extends user_cluster.py with a service in any language, its declared processes, Valkey and SMTP."""

import glob
import json
import os
import socketserver
import threading
from pathlib import Path

import cluster
from case_support import SETTING_OVERRIDES, write_fixed_key
from user_cluster import Case, UserCluster

TOOLS_DIRECTORY = Path(".tools").resolve()
NODE_MODULES = f"{TOOLS_DIRECTORY}/node/node_modules"
PYTHON_PACKAGES = glob.glob(f"{TOOLS_DIRECTORY}/python/lib/python3*/site-packages")[0]
REDIS_PROGRAM = os.environ.get("REDIS_SERVER", f"{TOOLS_DIRECTORY}/valkey/bin/valkey-server")
REDIS_PORT, SMTP_PORT = 6379, 2525
PYTHON = cluster.SYSTEM_PYTHON


class SmtpHandler(socketserver.StreamRequestHandler):
    """Production's mail server. It accepts and discards every email."""

    def handle(self):
        self.wfile.write(b"220 mail.test\r\n")
        for line in self.rfile:
            verb = line[:4].upper()
            if verb == b"DATA":
                self.wfile.write(b"354 Continue\r\n")
                while self.rfile.readline() not in (b".\r\n", b""):
                    pass
            self.wfile.write(b"221 Bye\r\n" if verb == b"QUIT" else b"250 OK\r\n")


class ApplicationCluster(UserCluster):
    default_settings = cluster.DEFAULT_SETTINGS.copy()
    del default_settings["replay.call_window"]

    def start_production(self):
        case = self.case
        self.run_command("init", ".")
        write_fixed_key(self.directory)
        service_directory = self.directory / "service"
        service_directory.mkdir()
        for name, text in case.files.items():
            (service_directory / name).write_text(text)
        environment = {
            "IS_CONTROL": str(int(cluster.IS_CONTROL)),
            "PORT": str(self.ports["service"]),
            "RECORDER_PORT": str(self.ports["recorder"]),
            "DATABASE_URL": self.database_url,
            "NODE_PATH": NODE_MODULES,
            "PYTHONPATH": f"{service_directory}:{PYTHON_PACKAGES}",
            "PYTHONUNBUFFERED": "1",
            "PYTHONDONTWRITEBYTECODE": "1",
            **case.environment,
        }
        settings = self.settings = {**self.default_settings, **case.settings}
        if case.schema:
            self.start_database()
            settings["database.source_url"] = json.dumps(self.database_url)
            settings["database.addresses"] = json.dumps([f"127.0.0.1:{self.ports['database']}"])
        if case.has_redis:
            settings["database.redis.cache.source_url"] = f'"redis://127.0.0.1:{REDIS_PORT}"'
            settings["database.redis.cache.addresses"] = f'["127.0.0.1:{REDIS_PORT}"]'
            settings["database.redis.cache.program"] = json.dumps(REDIS_PROGRAM)
            self.start_process(
                [REDIS_PROGRAM, "--port", str(REDIS_PORT), "--save", "", "--logfile", "/dev/null"]
            )
            cluster.wait_until(lambda: cluster.is_listening(REDIS_PORT), "production's Redis")
        if case.has_smtp:
            settings["egress.smtp.mail.addresses"] = f'["127.0.0.1:{SMTP_PORT}"]'
            server = socketserver.ThreadingTCPServer(("127.0.0.1", SMTP_PORT), SmtpHandler)
            server.daemon_threads = True
            threading.Thread(target=server.serve_forever, daemon=True).start()
        mounts = [str(service_directory), NODE_MODULES, PYTHON_PACKAGES, *case.mounts]
        for version in ("v1", "v2"):
            table = {
                "command": case.command,
                "mounts": mounts,
                "working_directory": str(service_directory),
                "port": self.ports["service"],
            }
            for name, value in {**environment, "SERVICE_VERSION": version}.items():
                table[f"environment.{name}"] = value
            for name, process in case.processes.items():
                table |= {f"process.{name}.{key}": value for key, value in process.items()}
            settings |= {f"service.{version}.{key}": json.dumps(it) for key, it in table.items()}
        settings.update(SETTING_OVERRIDES)
        (self.directory / "shadowtee.toml").write_text(
            cluster.CONFIG_TEMPLATE.format(**self.ports)
            + "".join(f"{key} = {value}\n" for key, value in settings.items())
        )
        (self.directory / "policy.toml").write_text(case.policy)
        provider = cluster.create_server(self.ports["provider"], case.provider_routes)
        threading.Thread(target=provider.serve_forever, daemon=True).start()
        production_environment = {"PATH": os.defpath, **environment, **case.production_environment}
        for command in [case.command, *(it["command"] for it in case.processes.values())]:
            self.start_process(
                ["env", "-C", service_directory, *command], env=production_environment
            )
        cluster.wait_until(lambda: cluster.is_listening(self.ports["service"]), "production")

    def print_gate(self):
        """Print the reasons of the newest run's gate, and return the exit status of `report --check`."""
        result = self.run_process("report", "--check", "--json")
        for reason in json.loads(result.stdout)["gate"]["reasons"]:
            print(f"gate: {reason}")
        return result.returncode


class ApplicationCase(Case):
    """`files` maps file names to their text. `command` and each process run in their directory."""

    cluster_class = ApplicationCluster

    def __init__(
        self, policy, files, command, processes=None, has_redis=False, has_smtp=False, **options
    ):
        super().__init__(policy, **options)
        self.files, self.command, self.processes = files, command, processes or {}
        self.has_redis, self.has_smtp = has_redis, has_smtp
