"""Extends cluster.py with a production PostgreSQL that can be followed.

Environment variables, besides those of cluster.py:
    POSTGRES_BIN_DIRECTORY  PostgreSQL's programs (default: `pg_config --bindir`)
"""

import contextlib
import json
import os
import shutil
import signal
import subprocess
import sys
import time
from pathlib import Path

import cluster
from case_support import exit_with_summary
from cluster import wait_until

IS_CONTROL = "--control" in sys.argv
FOLLOW_PARAMETERS = {"wal_level": "logical", "max_slot_wal_keep_size": "1GB"}


def get_bin_directory():
    return Path(
        os.environ.get("POSTGRES_BIN_DIRECTORY")
        or subprocess.check_output(["pg_config", "--bindir"], text=True).strip()
    )


def get_server_user():
    return "nobody" if os.geteuid() == 0 else None


def execute_statement(url, statement, parameters=None):
    """Execute `statement` in autocommit mode, and return its rows."""
    import psycopg2

    with contextlib.closing(psycopg2.connect(url)) as connection:
        connection.autocommit = True
        cursor = connection.cursor()
        cursor.execute(statement, parameters)
        return cursor.fetchall() if cursor.description else []


class DatabaseCluster(cluster.Cluster):
    def start_server(self, directory_name, port, extra_arguments=()):
        command = [
            get_bin_directory() / "postgres",
            "-FD",
            directory_name,
            "-k",
            "",
            "-h",
            "127.0.0.1",
            "-p",
            str(port),
            *extra_arguments,
        ]
        with (self.directory / f"{directory_name}.log").open("a") as log_file:
            process = subprocess.Popen(
                command,
                cwd=self.directory,
                user=get_server_user(),
                stdout=log_file,
                stderr=log_file,
            )
        self.exit_stack.callback(process.wait)
        self.exit_stack.callback(process.send_signal, signal.SIGQUIT)

        def is_ready():
            return (
                subprocess.run(
                    [
                        get_bin_directory() / "pg_isready",
                        "-qh",
                        "127.0.0.1",
                        "-p",
                        str(port),
                        "-U",
                        "postgres",
                    ]
                ).returncode
                == 0
            )

        wait_until(is_ready, f"PostgreSQL on port {port}", 120)
        return process

    def start_database(self):
        data_directory = self.directory / "postgres"
        data_directory.mkdir()
        if get_server_user():
            shutil.chown(data_directory, get_server_user())
        subprocess.run(
            [
                get_bin_directory() / "initdb",
                "-NU",
                "postgres",
                "-A",
                "trust",
                *self.case.initdb_arguments,
                "postgres",
            ],
            cwd=self.directory,
            check=True,
            user=get_server_user(),
            stdout=subprocess.DEVNULL,
        )
        with (data_directory / "postgresql.conf").open("a") as configuration_file:
            configuration_file.writelines(
                f"{name} = '{value}'\n" for name, value in self.case.server_parameters.items()
            )
        self.database_process = self.start_server("postgres", self.ports["database"])
        subprocess.run(
            [get_bin_directory() / "psql", "-qv", "ON_ERROR_STOP=1", self.database_url],
            input=self.case.schema,
            text=True,
            check=True,
            stdout=subprocess.DEVNULL,
            env={**os.environ, "PGCLIENTENCODING": "UTF8"},
        )

    def start_production(self):
        self.case.settings.setdefault(
            "database.bin_directory", json.dumps(str(get_bin_directory()))
        )
        if self.case.migration:
            self.case.environment["MIGRATION"] = self.case.migration
            command = [
                cluster.SYSTEM_PYTHON,
                "-B",
                str(self.directory / "service" / "case.py"),
                "--migrate",
            ]
            self.case.settings["service.v2.migration_command"] = json.dumps(command)
        self.case.configure(self)
        super().start_production()

    def stop_shadow(self):
        self.shadow_process.terminate()
        self.shadow_process.wait()

    def execute_in_production(self, statement, parameters=None):
        return execute_statement(self.database_url, statement, parameters)

    def read_shadow_log(self):
        """Return the output of the snapshot node and the worker."""
        nodes = getattr(self, "ready_state", {"nodes": []})["nodes"]
        paths = [
            self.directory / node["output"]
            for node in nodes
            if "snapshot" in node["role"] or "worker" in node["role"]
        ]
        return "".join(path.read_text() for path in paths)

    def list_generations(self):
        listing = json.loads(self.run_command("snapshot", "list", "--json"))
        return listing["generations"] if isinstance(listing, dict) else listing

    def has_change_log(self, generation):
        manifest = json.loads(
            (self.directory / generation["directory"] / "manifest.json").read_text()
        )
        return "tables" in json.dumps(
            manifest.get("change_log") or manifest.get("description", {}).get("change_log")
        )

    def open_generation(self, generation):
        """Start a server on a copy of `generation`, and return its URL."""
        name, port = (
            f"generation-{generation['id']}-{time.monotonic_ns()}",
            cluster.allocate_ports(["port"])["port"],
        )
        shutil.copytree(self.directory / generation["directory"] / "data", self.directory / name)
        (self.directory / name / "pg_hba.conf").write_text("host all all 127.0.0.1/32 trust\n")
        if get_server_user():
            subprocess.run(["chown", "-R", get_server_user(), self.directory / name], check=True)
        self.start_server(name, port)
        return f"postgres://postgres@127.0.0.1:{port}/postgres"

    def get_snapshot_process_id(self):
        """Return the process ID of the snapshot node that `up` has started."""
        [node] = [node for node in self.ready_state["nodes"] if "snapshot" in node["role"]]
        return node["pid"]

    def check_gate(self):
        """Return the exit status and the output of `report --check`."""
        result = subprocess.run(
            [self.binary, "report", "--check"],
            cwd=self.directory,
            capture_output=True,
            text=True,
            timeout=300,
        )
        if result.returncode > 1:
            sys.exit(f"report --check exited with {result.returncode}: {result.stderr}")
        return result.returncode, result.stdout + result.stderr


class DatabaseCase(cluster.Case):
    """`migration` is the SQL of v2's `migration_command`. `server_parameters` go into
    production's postgresql.conf."""

    cluster_class = DatabaseCluster

    def __init__(
        self,
        policy,
        schema,
        migration=None,
        server_parameters=FOLLOW_PARAMETERS,
        initdb_arguments=("-E", "UTF8", "--locale=C.UTF-8"),
        configure=lambda cluster: None,
        **options,
    ):
        super().__init__(policy, schema=schema, **options)
        self.migration, self.server_parameters, self.initdb_arguments, self.configure = (
            migration,
            server_parameters,
            initdb_arguments,
            configure,
        )

    def run_test(self, test_function, starts_shadow=True):
        """`test_function` returns (is_correct, summary)."""
        if sys.argv[1:2] == ["--migrate"]:
            execute_statement(os.environ["DATABASE_URL"], os.environ["MIGRATION"])
            return

        def run_and_print_log(test_cluster):
            try:
                return test_function(test_cluster)
            finally:
                if os.environ.get("VERBOSE") and (test_cluster.directory / "up.log").exists():
                    print(test_cluster.read_shadow_log()[-6000:])

        exit_with_summary(*super().run_test(run_and_print_log, starts_shadow))


def check_regression_is_found(test_cluster, route, request_count=12):
    """Send `request_count` requests with distinct `order_id` values to `route`, and expect a
    mismatch for each on v2."""
    for order_id in range(7100, 7100 + request_count):
        status = test_cluster.send_request("write", "POST", route, {"order_id": order_id}).status
        if status != 200:
            sys.exit(f"production answered {route} with {status}")
    unchanged, regressed = (
        test_cluster.replay_traffic(version)["write"] for version in ("v1", "v2")
    )
    if unchanged["match"] != request_count:
        sys.exit(f"production's own version got {dict(unchanged)}")
    gate_status, _ = test_cluster.check_gate()
    return (
        regressed["match"] == 0 and gate_status == 1,
        f"expected: no match in {request_count} regressed requests, gate exit status 1; actual: {dict(regressed)}, gate exit status {gate_status}",
    )
