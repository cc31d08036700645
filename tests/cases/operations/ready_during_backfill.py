"""OPERATE-1: `ready log` exits with 0 while the node holds almost none of the saved captures.

Trigger: retention has purged once, so the log has a checkpoint, as in any cluster of some age.
The operator replaces the disks of the three log nodes one at a time as the documents describe:
stop the node, start it with an empty disk under the same name (docs/replication.md), and wait
for `shadowtee ready log` before stopping the next (docs/operations.md). The links to the log
nodes carry LINK_BYTES_PER_SECOND, so that copying 100 MB takes seconds, as copying 100 GiB
takes minutes.

Expected: every capture that `capture export` had before is exported afterwards.
Actual: `ready` exits with 0 as soon as the checkpoint is installed, with nearly every entry
still to backfill. After the third node no replica has those entries. `capture export` and
`ledger` fail from then on.

Cause: crates/shadowtee/src/commands/ready.rs:60-66 (`is_ready`) ignores
`GroupStatus::missing_entry_count`.

--control also waits until `shard list` shows nothing to backfill.
"""

import contextlib
import os
import shutil
import socket
import subprocess
import threading
import time

from deployment import IS_CONTROL, Deployment, HarnessError, run_check, wait_until

LINK_BYTES_PER_SECOND = 8_000_000
REQUEST_COUNT = 2200
POLICY = '[inbound."POST /uploads/{upload_id}"]\nkeep = ["path.upload_id", "request.content", "response.status"]\n'


class RateLimitedLink:
    """A TCP relay. Each direction of each connection carries `bytes_per_second`, or any rate
    while that is None."""

    def __init__(self, listen_port, target_port):
        self.listener, self.target_port, self.bytes_per_second = (
            socket.create_server(("127.0.0.1", listen_port)),
            target_port,
            None,
        )
        threading.Thread(target=self.accept_connections, daemon=True).start()

    def accept_connections(self):
        while True:
            client, _ = self.listener.accept()
            try:
                server = socket.create_connection(("127.0.0.1", self.target_port))
            except OSError:
                client.close()
                continue
            for source, destination in ((client, server), (server, client)):
                source.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                threading.Thread(
                    target=self.copy_bytes, args=(source, destination), daemon=True
                ).start()

    def copy_bytes(self, source, destination):
        with contextlib.suppress(OSError):
            while chunk := source.recv(65536):
                destination.sendall(chunk)
                if self.bytes_per_second:
                    time.sleep(len(chunk) / self.bytes_per_second)
        with contextlib.suppress(OSError):
            destination.shutdown(socket.SHUT_RDWR)


def get_backfill_counts(deployment):
    replicas = deployment.read_json("shard", "list")["replicas"]
    return {
        name: sum(status["missing_entry_count"] for status in statuses)
        for name, statuses in replicas.items()
    }


def count_exported_captures(deployment, start_time):
    try:
        result = deployment.run_command(
            "capture", "export", "--from", start_time, is_checked=False, timeout_seconds=90
        )
    except subprocess.TimeoutExpired:
        return 0, "timeout after 90 s"
    return len(
        result.stdout.splitlines()
    ), f"exit status {result.returncode}, {result.stderr.strip()[-200:]!r}"


def check_disk_replacement():
    with Deployment(
        {"storage.retention_bytes": "100MiB", "worker.worker-1": None}, policy=POLICY
    ) as deployment:
        links = []
        for name in deployment.list_names("log"):
            deployment.settings[f"log.{name}.listen"] = deployment.get_address(f"{name}-listen")
            links.append(
                RateLimitedLink(deployment.get_port(name), deployment.get_port(f"{name}-listen"))
            )
        deployment.start_cluster()
        letter_table = bytes(
            b"abcdefghijklmnopqrstuvwxyz ,.;!?"[index % 32] for index in range(256)
        )

        def is_purged():
            return deployment.read_json("status")["shards"][0]["purged_through"] > 0

        for index in range(REQUEST_COUNT):
            deployment.send_request(
                "POST",
                f"/uploads/{index}",
                f"s{index}",
                {"content": os.urandom(100_000).translate(letter_table).decode()},
            )
            time.sleep(0.01)
        wait_until(is_purged, "a purge")
        time.sleep(8)
        # Retention may still purge the oldest captures, so only the newer two thirds are counted.
        times = [capture["time"] for capture in deployment.read_json_lines("capture", "export")]
        start_time = times[len(times) // 3]
        expected_count, _ = count_exported_captures(deployment, start_time)
        if expected_count == 0:
            raise HarnessError("`capture export` has no capture before the replacement")
        for link in links:
            link.bytes_per_second = LINK_BYTES_PER_SECOND
        for name in deployment.list_names("log"):
            deployment.stop_node(name)
            shutil.rmtree(deployment.directory / "data" / "log" / name)
            deployment.start_node("log", name)
            deployment.wait_until_ready("log", name, 300)
            print(
                f"`ready log --name {name}` exited with 0; entries to backfill: {get_backfill_counts(deployment)}"
            )
            if IS_CONTROL:
                wait_until(
                    lambda: not any(get_backfill_counts(deployment).values()), "the backfill", 300
                )
        for link in links:
            link.bytes_per_second = None
        time.sleep(20)
        print(f"20 s later, entries to backfill: {get_backfill_counts(deployment)}")
        print(
            f"`ledger` exits with {deployment.run_command('ledger', is_checked=False).returncode}"
        )
        actual_count, outcome = count_exported_captures(deployment, start_time)
        return (
            actual_count >= expected_count,
            f"{expected_count} captures exported",
            f"{actual_count} ({outcome})",
        )


run_check(check_disk_replacement)
