"""Adds a hot standby of production to a cluster of database_cluster.py."""

import os
import re
import signal
import subprocess

from cluster import allocate_ports, wait_until
from database_cluster import execute_statement, get_bin_directory, get_server_user

READER_ROLE = "CREATE ROLE reader LOGIN REPLICATION BYPASSRLS IN ROLE pg_read_all_data;"


class Standby:
    """A streaming standby with `hot_standby_feedback`, as docs/database.md requires."""

    def __init__(self, cluster, name="standby"):
        self.cluster, self.port = cluster, allocate_ports(["port"])["port"]
        self.url = f"postgres://postgres@127.0.0.1:{self.port}/postgres"
        command = [get_bin_directory() / "pg_basebackup", "-RN", "-c", "fast", "-D", name]
        subprocess.run([*command, "-d", cluster.database_url], cwd=cluster.directory, check=True)
        subprocess.run(["chown", "-R", get_server_user(), cluster.directory / name], check=True)
        self.server_arguments = (name, self.port, ["-c", "hot_standby_feedback=on"])
        self.process = cluster.start_server(*self.server_arguments)

    def restart_server(self):
        self.process.send_signal(signal.SIGINT)
        self.process.wait()
        self.process = self.cluster.start_server(*self.server_arguments)

    def execute_statement(self, statement):
        return execute_statement(self.url, statement)

    def set_upstream_url(self, url):
        """Stream from `url`, or stop streaming if it is empty."""
        self.execute_statement(f"ALTER SYSTEM SET primary_conninfo = '{url}'")
        self.execute_statement("SELECT pg_reload_conf(), pg_sleep(1)")

    def wait_for_replay(self):
        [(position,)] = self.cluster.execute_in_production("SELECT pg_current_wal_flush_lsn()")
        query = f"SELECT 1 WHERE pg_last_wal_replay_lsn() >= '{position}'"
        wait_until(lambda: self.execute_statement(query), f"the replay of {position}")


def set_source_port(cluster, port):
    """Point `database.source_url` at `port`, with the role `reader`."""
    path = cluster.directory / "shadowtee.toml"
    line = f'source_url = "postgres://reader@127.0.0.1:{port}/postgres"'
    path.write_text(re.sub(r'source_url = ".*"', line, path.read_text()))


def select_newest_release():
    """Use the PostgreSQL of .tools, whose standbys support logical decoding."""
    os.environ.setdefault("POSTGRES_BIN_DIRECTORY", os.path.realpath(".tools/postgresql/bin"))
