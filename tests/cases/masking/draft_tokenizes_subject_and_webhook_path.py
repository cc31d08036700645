"""ROUTE-8: with the unedited draft of `setup`, no authenticated request and no webhook is conclusive.

Trigger: a JWT's `sub` is the serial `users.id`, and the webhook's path is `/webhooks/stripe`.
Expected: `claim.sub` has the action of `users.id`, and `stripe` is a literal segment.
Actual: `users.id` is kept and `claim.sub` is tokenized, so each request runs as another user or as
none. The route is `/webhooks/{segment2}` with a tokenized segment, so both sides answer 404. `setup`
exits with 0, and production's own version fails the gate.
Cause: `JoinIndex` (crates/audit/src/joins.rs) joins only names that end in `_id` and values of 8 or
more characters. `infer_templates` (crates/audit/src/suggest/templates.rs) takes an unknown word after a
plural for data, even if it is the only one in the sample.
--control: the claim is `user_id`, and the path is `/webhook/stripe`.
"""

import base64
import json
import signal
import subprocess
import time

from cluster import IS_CONTROL, Response, is_listening, wait_until
from sampling import build_jwt
from user_cluster import Case, HarnessError, exit_with_result

CLAIM = "user_id" if IS_CONTROL else "sub"
WEBHOOK_PATH = "/webhook/stripe" if IS_CONTROL else "/webhooks/stripe"
SCHEMA = """
CREATE TABLE users (id serial PRIMARY KEY, credit_cents int);
INSERT INTO users (credit_cents) SELECT 100 * index FROM generate_series(1, 30) AS index;
"""
case = Case(policy="", schema=SCHEMA)


@case.add_route("GET /credit")
def get_credit(request):
    payload = request.headers["authorization"].split(".")[1]
    user_id = json.loads(base64.urlsafe_b64decode(payload + "=="))[CLAIM]
    rows = request.execute_sql("SELECT * FROM users WHERE id = %s", user_id)
    return rows[0] if rows else Response({}, 401)


@case.add_route(f"POST {WEBHOOK_PATH}")
def handle_webhook(request):
    return {"status": "received"}


def send_traffic(cluster):
    for user_id in range(10, 25):
        headers = {"authorization": "Bearer " + build_jwt({CLAIM: str(user_id)})}
        cluster.send_request("credit", "GET", "/credit", headers=headers)
        cluster.send_request("event", "POST", WEBHOOK_PATH, {"type": "charge.succeeded"})


def test_case(cluster):
    process = cluster.start_process([cluster.binary, "setup"], stderr=subprocess.DEVNULL)
    wait_until(lambda: is_listening(cluster.ports["gateway"]), "the gateway")
    time.sleep(3)
    send_traffic(cluster)
    time.sleep(1)
    process.send_signal(signal.SIGINT)
    if process.wait(60) != 0:
        raise HarnessError(f"`setup` exited with {process.returncode}")
    print((cluster.directory / "policy.toml").read_text())
    cluster.labels.clear()
    cluster.start_shadow_or_exit()
    send_traffic(cluster)
    cluster.replay_traffic("v1")
    exit_with_result({"gate_exit_status": 0}, {"gate_exit_status": cluster.run_gate()})


case.run_test(test_case, starts_shadow=False)
