"""Runs `setup` on scripted traffic."""

import base64
import http.client
import json
import signal
import subprocess
import time

from deployment import HarnessError, is_listening, wait_until


def build_jwt(claims):
    parts = [
        json.dumps({"alg": "RS256", "typ": "JWT"}).encode(),
        json.dumps(claims).encode(),
        b"invented signature",
    ]
    return ".".join(base64.urlsafe_b64encode(part).decode().rstrip("=") for part in parts)


def send_get_request(port, target, headers):
    connection = http.client.HTTPConnection("127.0.0.1", port, timeout=30)
    connection.request("GET", target, headers=headers)
    connection.getresponse().read()
    connection.close()


def run_setup(deployment, send_traffic, command_prefix=()):
    """Call `send_traffic` while `setup` samples. Return its exit status and output."""
    process = deployment.start_process(
        [*command_prefix, deployment.binary, "setup"],
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
    )
    wait_until(lambda: is_listening(deployment.get_port("gateway")), "the gateway")
    time.sleep(2)
    send_traffic()
    process.send_signal(signal.SIGINT)
    output = process.communicate(timeout=60)[0]
    print(output)
    if process.returncode not in (0, 1):
        raise HarnessError(f"`setup` exited with {process.returncode}")
    return process.returncode, output
