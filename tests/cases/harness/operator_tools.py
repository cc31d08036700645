"""Additions to deployment.py: an S3
server, and readers of the log."""

import contextlib
import json
import re
import subprocess
import urllib.request
from pathlib import Path

from deployment import HarnessError, wait_until
from store_cluster import INTERNAL_PORTS

BUCKET = "captures"


def call_object_store(deployment, method, target, body=None):
    request = urllib.request.Request(
        f"http://{deployment.get_address('s3.port')}/{BUCKET}{target}", body, method=method
    )
    with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(
        request, timeout=10
    ) as response:
        return response.read()


def start_object_store(deployment):
    """Start SeaweedFS from .tools of the working directory, and add [storage.object_store] to
    the settings."""
    program = Path(".tools/seaweedfs/bin/weed").resolve()
    if not program.exists():
        raise HarnessError(f"{program} does not exist")
    (deployment.directory / "s3").mkdir()
    (deployment.directory / "keys.toml").write_text(
        'access_key_id = "invented"\nsecret_access_key = "invented"\n'
    )
    identities = [
        {
            "name": "log",
            "credentials": [{"accessKey": "invented", "secretKey": "invented"}],
            "actions": ["Admin"],
        },
        {"name": "anonymous", "actions": ["Admin"]},
    ]
    (deployment.directory / "s3.json").write_text(json.dumps({"identities": identities}))
    process = deployment.start_process(
        [
            program,
            "server",
            "-dir=s3",
            "-s3",
            "-s3.config=s3.json",
            "-s3.port.iceberg=0",
            "-s3.localSocket=s3.sock",
            "-filer.localSocket=filer.sock",
            "-ip=127.0.0.1",
            "-master.peers=none",
            "-master.telemetry=false",
            "-master.volumeSizeLimitMB=64",
            "-volume.max=100",
            "-volume.minFreeSpace=0",
            f"-s3.port={deployment.get_port('s3.port')}",
            *(f"-{option}={port}" for option, port in INTERNAL_PORTS.items()),
        ],
        stdout=subprocess.DEVNULL,
        stderr=subprocess.DEVNULL,
    )
    deployment.callback(process.kill)

    def put_first_object():
        with contextlib.suppress(OSError):
            call_object_store(deployment, "PUT", "")
        with contextlib.suppress(OSError):
            return call_object_store(deployment, "PUT", "/unrelated", b"text") is not None

    wait_until(put_first_object, "the S3 server", interval_seconds=0.5)
    deployment.settings["storage.object_store"] = {
        "bucket": BUCKET,
        "prefix": "shadow",
        "endpoint": f"http://{deployment.get_address('s3.port')}",
        "credentials_file": "keys.toml",
    }
    return process


def list_objects(deployment):
    return re.findall(
        r"<Key>([^<]*\.object)</Key>",
        call_object_store(deployment, "GET", "?list-type=2&max-keys=10000").decode(),
    )


def export_item_ids(deployment, *arguments, **options):
    """Return the item ID of each saved request, in timestamp order."""
    captures = deployment.read_json_lines(
        "capture", "export", "--inbound-only", *arguments, **options
    )
    return [int(capture["request"]["target"].rsplit("/", 1)[1]) for capture in captures]


def stop_all_nodes(deployment):
    for name in reversed(list(deployment.nodes)):
        deployment.stop_node(name)
