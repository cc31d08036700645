"""Adds an S3 server to the cluster of log_cluster.py.

Environment variables:
    WEED              the SeaweedFS binary (default: .tools/seaweedfs/bin/weed)
"""

import atexit
import json
import os
import random
import subprocess
from pathlib import Path

from log_cluster import Cluster, is_listening, wait_until

WEED = Path(os.environ.get("WEED", ".tools/seaweedfs/bin/weed")).resolve()
STORE_PORT = 8333
# SeaweedFS names Unix sockets in /tmp after these ports, so they must differ between network
# namespaces too.
INTERNAL_PORTS = dict(
    zip(
        [
            "s3.port.grpc",
            "master.port",
            "master.port.grpc",
            "volume.port",
            "volume.port.grpc",
            "filer.port",
            "filer.port.grpc",
        ],
        random.sample(range(10000, 20000), 7),
        strict=False,
    )
)
STORE_SETTINGS = {
    "storage.object_store.bucket": '"captures"',
    "storage.object_store.endpoint": f'"http://127.0.0.1:{STORE_PORT}"',
    "storage.object_store.credentials_file": '"keys.toml"',
}


def start_store(directory):
    """Start SeaweedFS in `directory`/store, write `directory`/keys.toml, and return the
    process."""
    store_directory = directory / "store"
    store_directory.mkdir(exist_ok=True)
    identity = {
        "name": "test",
        "credentials": [{"accessKey": "test-key", "secretKey": "test-secret"}],
        "actions": ["Admin"],
    }
    (store_directory / "s3.json").write_text(json.dumps({"identities": [identity]}))
    (directory / "keys.toml").write_text(
        'access_key_id = "test-key"\nsecret_access_key = "test-secret"\n'
    )
    with (directory / "store.log").open("a") as log_file:
        process = subprocess.Popen(
            [
                WEED,
                "server",
                "-dir=.",
                "-s3",
                "-s3.config=s3.json",
                "-s3.port.iceberg=0",
                "-s3.localSocket=s3.sock",
                "-filer.localSocket=filer.sock",
                "-master.peers=none",
                "-master.telemetry=false",
                "-master.volumeSizeLimitMB=64",
                "-volume.max=100",
                "-volume.minFreeSpace=0",
                "-ip=127.0.0.1",
                *(f"-{option}={port}" for option, port in INTERNAL_PORTS.items()),
            ],
            cwd=store_directory,
            stdout=log_file,
            stderr=log_file,
            env={**os.environ, "GOMAXPROCS": "2"},
        )
    wait_until(lambda: is_listening(STORE_PORT), "the S3 server")
    wait_until(
        lambda: call_store("PUT", "unrelated", "--data", "text").returncode == 0, "the bucket"
    )
    return process


@atexit.register
def remove_store_sockets():
    for option, port in INTERNAL_PORTS.items():
        Path(f"/tmp/seaweedfs-{option.split('.')[0]}-grpc-{port}.sock").unlink(missing_ok=True)


def call_store(method, key, *options):
    return subprocess.run(
        [
            "curl",
            "-sf",
            "--noproxy",
            "*",
            "-m",
            "10",
            "--aws-sigv4",
            "aws:amz:us-east-1:s3",
            "-u",
            "test-key:test-secret",
            "-H",
            "x-amz-content-sha256: UNSIGNED-PAYLOAD",
            "-X",
            method,
            *options,
            f"http://127.0.0.1:{STORE_PORT}/captures/{key}",
        ],
        capture_output=True,
    )


def list_object_keys():
    """Return the keys of the first 1,000 tiered objects in the bucket."""
    listing = call_store("GET", "?list-type=2")
    listing.check_returncode()
    keys = [part.split("</Key>")[0] for part in listing.stdout.decode().split("<Key>")[1:]]
    return [key for key in keys if key.endswith(".object")]


class StoreCluster(Cluster):
    """A `Cluster` whose log nodes tier to the node `store`."""

    def __init__(self, directory, settings=None, **options):
        super().__init__(directory, settings={**STORE_SETTINGS, **(settings or {})}, **options)

    def start_node(self, name, *options, **process_options):
        if name == "store":
            self.processes[name] = start_store(self.directory)
        else:
            super().start_node(name, *options, **process_options)

    def start_all(self):
        self.start_node("store")
        super().start_all()
