"""A deployment whose service accepts a request only if one field has a value that it knows, so
that a token spoils the verdict."""

import json
import subprocess
import time
from pathlib import Path

from deployment import Deployment, HarnessError

STORED_VALUE = "plantedsegment"
SERVICE_TEMPLATE = r"""
import http.server, json, os, signal, sys

ACCEPTED_VALUES = %s
if os.path.exists(os.path.join(os.path.dirname(__file__), "blocks_start")):
    signal.pause()


class Handler(http.server.BaseHTTPRequestHandler):
    protocol_version, disable_nagle_algorithm, wbufsize = "HTTP/1.1", True, 65536

    def log_message(self, *arguments):
        pass

    def do_POST(self):
        text = self.path + self.rfile.read(int(self.headers.get("content-length", 0))).decode()
        self.send_response(200 if any(value in text for value in ACCEPTED_VALUES) else 422)
        self.send_header("content-length", 0)
        self.end_headers()


http.server.ThreadingHTTPServer(("127.0.0.1", int(sys.argv[1])), Handler).serve_forever()
"""


def create_deployment(policy, accepted_values, **options):
    deployment = Deployment(policy=policy, log_count=1, **options)
    (deployment.directory / "service" / "service.py").write_text(
        SERVICE_TEMPLATE % json.dumps(accepted_values)
    )
    return deployment


def record_spoiled_run(deployment, requests):
    """Start the cluster, and finish a run of `requests`, each a target and a JSON body."""
    deployment.start_cluster()
    if deployment.has_database:
        deployment.run_command("snapshot", "create")
    deployment.run_command("run", "start")
    for index, (target, body) in enumerate(requests):
        if deployment.send_request("POST", target, f"s{index}", body)[0] != 200:
            raise HarnessError(f"production refused {target} {body}")
    time.sleep(0.5)
    deployment.run_command("run", "stop", "--wait")
    print("verdicts:", deployment.count_verdicts(1))


def create_stored_value_deployment():
    """Return a deployment in which `calibrate` tests a column that has `STORED_VALUE`."""
    schema = f"""CREATE TABLE users (id int PRIMARY KEY, segment text);
        INSERT INTO users VALUES (1, '{STORED_VALUE}');"""
    policy = '[inbound."POST /orders"]\n[table.users]\nkeep = ["id"]\n'
    return create_deployment(policy, ["express"], has_database=True, schema=schema)


def start_experiment(deployment):
    """Return a `calibrate` process whose first experiment lasts until its service's start times out."""
    record_spoiled_run(deployment, [("/orders", {"tier": "express"})] * 4)
    if paths := list_files_with_value(deployment):
        raise HarnessError(f"{paths} have the unmasked value before `calibrate`")
    (deployment.directory / "service" / "blocks_start").touch()
    return deployment.start_process([deployment.binary, "calibrate"])


def list_files_with_value(deployment):
    """List the files with `STORED_VALUE` in the data directory and in the experiments' shared memory."""
    directories = ["data", *Path("/dev/shm").glob("shadowtee-experiment-*")]
    command = ["grep", "-rlFa", "--devices=skip", STORED_VALUE, *directories]
    result = subprocess.run(command, cwd=deployment.directory, capture_output=True, text=True)
    return result.stdout.split()
