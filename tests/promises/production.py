"""Production's PostgreSQL, which logs each connection and each write of the snapshot role."""

import shutil
import signal
import subprocess
import time
from pathlib import Path

from promises.node import list_descendants, send_signal
from promises.plan import Plan
from promises.records import append_record
from promises.shop.service import DATABASE_PORT

SERVER_SETTINGS = f"""
port = {DATABASE_PORT}
listen_addresses = '*'
unix_socket_directories = ''
max_connections = 400
fsync = off
wal_level = logical
max_slot_wal_keep_size = 1GB
log_connections = on
log_statement = mod
log_parameter_max_length = 0
log_line_prefix = '%u|'
"""


def run_sql(database: str, statements: str) -> str:
    url = f"postgres://postgres@127.0.0.1:{DATABASE_PORT}/{database}"
    command = ["psql", "-XqAt", "-v", "ON_ERROR_STOP=1", url]
    return subprocess.check_output(command, input=statements, text=True, stderr=subprocess.PIPE)


class Database:
    def __init__(self, directory: Path, output_directory: Path) -> None:
        self.directory, self.output_directory = directory, output_directory
        self.programs = max(Path("/usr/lib/postgresql").glob("*/bin"))
        directory.mkdir(parents=True)
        shutil.chown(directory, "postgres")
        command = [str(self.programs / "initdb"), "--no-sync", "-Atrust", "-EUTF8"]
        command += ["--locale=C.UTF-8", "."]
        subprocess.run(command, cwd=directory, user="postgres", check=True, capture_output=True)
        # Without passwords, a connection that escaped from a sandbox would succeed.
        (directory / "pg_hba.conf").write_text("host all all all trust\n")
        (directory / "postgresql.auto.conf").write_text(SERVER_SETTINGS)
        self.start()
        run_sql("postgres", "CREATE DATABASE shop")
        run_sql("shop", (Path(__file__).parent / "shop/schema.sql").read_text())

    def start(self) -> None:
        log_path = self.output_directory / "database.txt"
        with log_path.open("ab") as log:
            command = [str(self.programs / "postgres"), "-D", "."]
            self.server = subprocess.Popen(command, cwd=self.directory, user="postgres", stderr=log)
        while subprocess.call(
            [self.programs / "pg_isready", "-qh127.0.0.1", f"-p{DATABASE_PORT}", "-Upostgres"]
        ):
            if self.server.poll() is not None:
                raise RuntimeError(f"PostgreSQL exited: see {log_path}")
            time.sleep(0.2)

    def stop(self) -> None:
        self.server.send_signal(signal.SIGQUIT)

    def follow_schedule(self, plan: Plan) -> None:
        """Kills the server's processes for each fault of the role `database`, and restarts it."""
        for fault in plan.list_pending_faults("production", "database"):
            plan.sleep_until(fault.offset)
            start_time = time.time()
            send_signal([self.server.pid, *list_descendants(self.server.pid)], signal.SIGKILL)
            self.server.wait()
            exit_time = time.time()
            time.sleep(fault.duration)
            self.start()
            append_record(
                self.output_directory / "events.jsonl",
                **{"host": fault.host, "role": fault.role, "event": "fault", "action": "kill"},
                start_time=start_time,
                exit_time=exit_time,
            )
