"""Adds Valkey to node_cluster.py."""

import json
import os
import socket
from pathlib import Path

from node_cluster import Case, is_listening, wait_until

REDIS_PORT = 6379
REDIS_PROGRAM = os.environ.get("REDIS_SERVER") or str(
    Path(".tools/valkey/bin/valkey-server").resolve()
)


def call_redis(*arguments):
    """Send one command on a new connection. Return an integer, text or None."""
    parts = [str(argument).encode() for argument in arguments]
    command = b"*%d\r\n" % len(parts) + b"".join(b"$%d\r\n%s\r\n" % (len(it), it) for it in parts)
    with socket.create_connection(("127.0.0.1", REDIS_PORT)) as connection:
        connection.sendall(command)
        stream = connection.makefile("rb")
        line = stream.readline().strip()
        if line[:1] == b"$":
            return None if line == b"$-1" else stream.read(int(line[1:]) + 2)[:-2].decode()
        return int(line[1:]) if line[:1] == b":" else line.decode()


class RedisCase(Case):
    def __init__(self, policy, settings=None, **options):
        store_settings = {
            "database.redis.cache.source_url": f'"redis://127.0.0.1:{REDIS_PORT}"',
            "database.redis.cache.addresses": f'["127.0.0.1:{REDIS_PORT}"]',
            "database.redis.cache.program": json.dumps(REDIS_PROGRAM),
        }
        super().__init__(policy, store_settings | (settings or {}), **options)

    def run_test(self, test_function):
        def start_redis(cluster):
            cluster.start_process([REDIS_PROGRAM, "--save", "", "--logfile", "/dev/null"])
            wait_until(lambda: is_listening(REDIS_PORT), "production's Redis")

        super().run_test(test_function, start_redis)
