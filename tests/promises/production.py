"""Production's PostgreSQL, which logs each connection and each write of the snapshot role."""

import shutil
import subprocess
import time
from pathlib import Path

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


def start_database(directory: Path, log_path: Path) -> subprocess.Popen[bytes]:
    programs = max(Path("/usr/lib/postgresql").glob("*/bin"))
    directory.mkdir(parents=True)
    shutil.chown(directory, "postgres")
    command = [str(programs / "initdb"), "--no-sync", "-Atrust", "-EUTF8", "--locale=C.UTF-8", "."]
    subprocess.run(command, cwd=directory, user="postgres", check=True, capture_output=True)
    # Without passwords, a connection that escaped from a sandbox would succeed.
    (directory / "pg_hba.conf").write_text("host all all all trust\n")
    (directory / "postgresql.auto.conf").write_text(SERVER_SETTINGS)
    with log_path.open("ab") as log:
        server = subprocess.Popen(
            [programs / "postgres", "-D", "."], cwd=directory, user="postgres", stderr=log
        )
    while subprocess.call(
        [programs / "pg_isready", "-qh127.0.0.1", f"-p{DATABASE_PORT}", "-Upostgres"]
    ):
        if server.poll() is not None:
            raise RuntimeError(f"PostgreSQL exited: see {log_path}")
        time.sleep(0.2)
    run_sql("postgres", "CREATE DATABASE shop")
    run_sql("shop", (Path(__file__).parent / "shop/schema.sql").read_text())
    return server
