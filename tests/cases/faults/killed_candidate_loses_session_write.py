"""HISTORY-26: one SIGKILL of the candidate's process during a write makes all later reads of that session mismatches.

Trigger:  Both versions have the same code. The candidate's serving process is killed, as by the OOM killer, while it
          executes a deposit. The session then reads its balance three times.
Expected: Each read matches. docs/replay.md says that the request is executed again, and that the other rounds decide.
Actual:   The deposit is `not_reproduced`, the candidate lacks it from then on, and each read is a mismatch. The waiver for
          `service exit process` covers neither.
Cause:    `execute_watched` (crates/replay/src/engine/request/failures.rs) repeats only a timeout during a stall. `decide`
          (request.rs) records the killed execution in the session's patch, as a write that the candidate omits.
Control:  No process is killed. With --kill-control, the control's process is, and every request matches.
"""

import hashlib
import signal
import sys
from pathlib import Path

from node_cluster import IS_CONTROL_RUN, SYSTEM_PYTHON, Case, send_signal, wait_until

ACCOUNT_ID = 71000
KILLED_VERSION = "v1" if "--kill-control" in sys.argv else "v2"
case = Case(
    schema="CREATE TABLE accounts (id int PRIMARY KEY, balance int); INSERT INTO accounts VALUES (71000, 0);",
    policy="""
shared.keep = ["body.balance", "body.is_slow"]
inbound."POST /accounts/{id}".keep = ["path.id"]
inbound."GET /accounts/{id}".keep = ["path.id"]
table.accounts.keep = ["id", "balance"]
""",
)


@case.add_route("POST /accounts/{id}")
def add_deposit(request):
    """The thread's name shows the test that the request is being executed."""
    if request.parse_json()["is_slow"]:
        import ctypes

        ctypes.CDLL(None).prctl(15, b"slow_deposit")
        hashlib.pbkdf2_hmac("sha256", b"password", b"salt", 1_500_000)
    statement = "UPDATE accounts SET balance = balance + 100 WHERE id = %s RETURNING balance"
    return request.execute_sql(statement, request.path_parameters["id"])[0]


@case.add_route("GET /accounts/{id}")
def get_balance(request):
    return request.execute_sql(
        "SELECT balance FROM accounts WHERE id = %s", request.path_parameters["id"]
    )[0]


def is_in_slow_deposit(process_id):
    try:
        return any(
            "slow_deposit" in path.read_text()
            for path in Path(f"/proc/{process_id}/task").glob("*/comm")
        )
    except OSError:
        return False


def test_case(cluster):
    def send_request(label, method, body=None):
        cluster.send_request(label, method, f"/accounts/{ACCOUNT_ID}", body, session=ACCOUNT_ID)

    cluster.start_run()
    for _ in range(4):
        send_request("earlier", "POST", {"is_slow": False})
    cluster.wait_for_verdicts()
    process_ids = [
        it.process_id
        for it in cluster.list_sandbox_processes()
        if it.version == KILLED_VERSION and it.command.startswith(SYSTEM_PYTHON)
    ]
    send_request("deposit", "POST", {"is_slow": True})
    for _ in range(3):
        send_request("read", "GET")
    if not IS_CONTROL_RUN:
        busy_ids = wait_until(
            lambda: list(filter(is_in_slow_deposit, process_ids)), "the slow deposit", 60, 0.02
        )
        send_signal(busy_ids, signal.SIGKILL)
    outcomes = cluster.finish_run()
    cluster.check_gate()
    return {"match": 3}, dict(outcomes["read"])


case.run_test(test_case)
