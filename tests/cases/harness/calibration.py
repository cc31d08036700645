"""A deployment whose service accepts a request only if one field has a value that it knows, so
that a token spoils the verdict."""

import json
import time

from deployment import Deployment, HarnessError

SERVICE_TEMPLATE = r"""
import http.server, json, sys

ACCEPTED_VALUES = %s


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
