"""CONNECT-26: with one gateway process, a response that replaces the session cookie continues
the session.

Trigger: a recorder is started with `--listen` and `--agent-socket`, as its `--help` shows, and
has not yet copied a call. Ten users each visit, log in (which replaces the cookie) and read
their cart.
Expected: 10 sessions of 3 captures.
Actual: 20 sessions. Each login starts a new one, without the guest's requests and without a
gap.
Cause: crates/agent/src/gateways.rs:56-60 takes a tee for a gateway until it has copied a call
or has the name of a configured recorder. The tee does not tell the agent its direction.

--control starts no such recorder.
"""

import secrets
import subprocess
import time

from cluster import Case, Response, allocate_ports
from cluster_fixture import IS_CONTROL, run_case

case = Case(
    settings={"capture.session_key": '{ cookie = "sid" }', "agent.local.socket": '"tee.sock"'},
    policy="""
[inbound."POST /sessions"]
[inbound."GET /cart"]
""",
)


@case.add_route("POST /sessions")
def create_session(request):
    return Response({}, headers={"set-cookie": f"sid={secrets.token_hex(16)}"})


@case.add_route("GET /cart")
def get_cart(request):
    return {}


def test_case(cluster):
    if not IS_CONTROL:
        cluster.start_process(
            [
                cluster.binary,
                "recorder",
                "--listen",
                f"127.0.0.1:{allocate_ports(['sms'])['sms']}",
                "--upstream",
                f"http://127.0.0.1:{cluster.ports['provider']}",
                "--agent-socket",
                "tee.sock",
            ],
            stderr=subprocess.DEVNULL,
        )
    time.sleep(5)
    for _ in range(10):
        guest_cookie = cluster.send_request("visit", "POST", "/sessions").headers["set-cookie"]
        user_cookie = cluster.send_request(
            "login", "POST", "/sessions", headers={"cookie": guest_cookie}
        ).headers["set-cookie"]
        cluster.send_request("cart", "GET", "/cart", headers={"cookie": user_cookie})
    cluster.run_command("run", "stop", "--wait")
    captures = cluster.export_captures()
    assert len(captures) == 30, f"{len(captures)} of 30 captures were saved"
    session_count = len({capture["session"] for capture in captures})
    return session_count == 10, "10 sessions", f"{session_count} sessions"


run_case(case, test_case)
