"""The harness of `stress`. Importing it creates and enters a temporary directory with
`shadowtee init`."""

import atexit
import http.client
import json
import os
import shutil
import subprocess
import sys
import tempfile
import time

from case_support import SETTING_OVERRIDES, exit_with_summary, write_fixed_key

SHADOWTEE = os.path.abspath(shutil.which(os.environ["SHADOWTEE"]))
DIRECTORY = tempfile.mkdtemp()
os.chmod(DIRECTORY, 0o755)
atexit.register(shutil.rmtree, DIRECTORY, ignore_errors=True)
os.chdir(DIRECTORY)


def run_shadowtee(*arguments, **options):
    return subprocess.run([SHADOWTEE, *arguments], capture_output=True, text=True, **options)


def write_file(path, text):
    with open(path, "w") as file:
        file.write(text)


def exit_with_result(is_correct, observation):
    exit_with_summary(is_correct, f"{'PASS' if is_correct else 'FAIL'}: {observation}")


run_shadowtee("init", ".", check=True)
write_fixed_key(DIRECTORY)
PORT = 17400  # Uses PORT to PORT + 6.
SERVICE = """import json, os, random, subprocess, time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
IS_CANDIDATE = "CANDIDATE" in os.environ
%s
class Handler(BaseHTTPRequestHandler):
    def do_GET(self):
        body = json.dumps(build_response(self.path) if self.path != "/health" else {}).encode()
        self.send_response(200)
        self.send_header("content-type", "application/json")
        self.send_header("content-length", len(body))
        self.end_headers()
        self.wfile.write(body)
    def log_message(self, *arguments): pass
ThreadingHTTPServer.request_queue_size = 512
ThreadingHTTPServer(("127.0.0.1", %d), Handler).serve_forever()
"""


def start_process(arguments, **options):
    process = subprocess.Popen(arguments, stderr=subprocess.DEVNULL, **options)
    atexit.register(lambda: (process.terminate(), process.wait()))
    return process


def configure_cluster(
    policy,
    handler="def build_response(path): return {}",
    candidate_keys="",
    extra_sections="",
    settings=None,
):
    """Writes the configuration, and starts production. `handler` defines
    build_response(path)."""
    os.mkdir("service")
    write_file("service/main.py", SERVICE % (handler, PORT + 1))
    write_file("policy.toml", policy)
    service = f'command = ["python3", "{DIRECTORY}/service/main.py"]\nmounts = ["{DIRECTORY}/service"]\nport = {PORT + 1}\nreadiness_path = "/health"'
    log_nodes = "\n".join(
        f'log-{index} = {{ address = "127.0.0.1:{PORT + 2 + index}" }}' for index in (1, 2, 3)
    )
    sides = {"replay.candidate": '"v2"', "replay.control": '"v1"'}
    settings = sides | (settings or {}) | SETTING_OVERRIDES
    write_file(
        "shadowtee.toml",
        "".join(f"{key} = {value}\n" for key, value in settings.items())
        + f"""capture.session_key = {{ header = "x-customer-id" }}
gateway.edge = {{ listen = "127.0.0.1:{PORT}", upstream = "http://127.0.0.1:{PORT + 1}", agent = "local" }}
agent.local.idle_priority = false
controller.controller-1.address = "127.0.0.1:{PORT + 2}"
[worker.worker-1]
[log]\n{log_nodes}
[service.v1]\n{service}
[service.v2]\n{service}\nenvironment.CANDIDATE = "1"\n{candidate_keys}
{extra_sections}""",
    )
    start_process([sys.executable, "service/main.py"])


def start_cluster(*arguments):
    """Returns the `up` process, or None if it ended before it was ready."""
    process = start_process([SHADOWTEE, "up", "--json", *arguments], stdout=subprocess.PIPE)
    is_ready = process.stdout.readline()
    time.sleep(2)
    return process if is_ready else None


def send_request(path, session="1", headers=None):
    if headers is None:
        headers = {}
    connection = http.client.HTTPConnection("127.0.0.1", PORT)
    connection.request("GET", path, headers={"x-customer-id": str(session), **headers})
    connection.getresponse().read()
    connection.close()


def get_json(*arguments):
    return json.loads(run_shadowtee(*arguments, "--json").stdout)


POSTGRES_BIN = subprocess.check_output(["pg_config", "--bindir"], text=True).strip()
PSQL = [
    f"{POSTGRES_BIN}/psql",
    "-XqAt",
    f"postgres://postgres:unused@127.0.0.1:{PORT + 6}/postgres",
    "-c",
]
DATABASE = f'[database]\nsource_url = "{PSQL[2]}"\naddresses = ["127.0.0.1:{PORT + 6}"]\n'


def start_postgres(schema):
    options = {"user": "nobody"} if os.getuid() == 0 else {}
    os.mkdir("postgres")
    if options:
        shutil.chown("postgres", "nobody")
    subprocess.run(
        [
            f"{POSTGRES_BIN}/initdb",
            "-NU",
            "postgres",
            "-A",
            "trust",
            "-E",
            "UTF8",
            "--no-locale",
            "postgres",
        ],
        check=True,
        capture_output=True,
        **options,
    )
    start_process(
        [
            f"{POSTGRES_BIN}/postgres",
            "-FD",
            "postgres",
            "-p",
            str(PORT + 6),
            "-k",
            "",
            "-h",
            "127.0.0.1",
        ],
        **options,
    )
    while subprocess.run([*PSQL, "select"], capture_output=True).returncode:
        time.sleep(0.2)
    subprocess.run([*PSQL, schema], check=True)
