"""LEAK-12: an undeclared destination that is found by an SRV lookup is refused, but never
reported.

Trigger: the candidate has a new, best-effort write to `mongodb+srv://orders.partner.test`. Like
the MongoDB drivers, it looks up the SRV record, and connects to what that names. It logs a
failure and answers as production does. Only the sandbox's resolver is asked.
Expected: the report lists the destination, the requests are mismatches and `report --check`
exits with 1, as they do for `mongodb://orders.partner.test` (--control).
Actual: every request is a `match`, the report does not name the host, and the gate passes.
Cause: `answer_query` (crates/interceptor/src/server/dns.rs:56-61) gives an empty answer to
every query for an undeclared name whose type is not A, and reports nothing. The refusal is left
to a connection, which a client of SRV or MX records then never makes."""

import os
import socket
import struct
from pathlib import Path

from cluster import Response
from masking_cluster import Case, Result, has_control_flag

HOST, REQUEST_COUNT, SRV_TYPE = "orders.partner.test", 12, 33
case = Case(
    environment={"USES_SRV": str(int(not has_control_flag()))},
    policy='[inbound."POST /orders"]\nkeep = ["body.order_id"]\n',
)


def count_srv_records(name):
    resolver_address = Path("/etc/resolv.conf").read_text().split()[1]
    question = b"".join(
        bytes([len(label)]) + label.encode() for label in name.split(".")
    ) + struct.pack("!BHH", 0, SRV_TYPE, 1)
    with socket.socket(type=socket.SOCK_DGRAM) as client:
        client.settimeout(5)
        client.sendto(struct.pack("!6H", 1, 0x100, 1, 0, 0, 0) + question, (resolver_address, 53))
        return struct.unpack("!6H", client.recv(512)[:12])[3]


@case.add_route("POST /orders")
def create_order(request):
    # Version v2 runs only in a sandbox.
    if request.is_regressed and (
        os.environ["USES_SRV"] == "0" or count_srv_records(f"_mongodb._tcp.{HOST}") > 0
    ):
        with socket.create_connection((HOST, 27017), timeout=5) as connection:
            connection.sendall(struct.pack("<4I", 16, 1, 0, 2013))
            connection.recv(1)
    return Response(request.parse_json(), 201)


def test_case(cluster):
    for order_id in range(7100, 7100 + REQUEST_COUNT):
        cluster.send_request("order", "POST", "/orders", {"order_id": order_id})
    outcomes = dict(cluster.replay_traffic("v2")["order"])
    gate = cluster.run_process("report", "--check")
    is_listed = HOST in gate.stdout
    raise Result(
        is_listed and gate.returncode == 1,
        "the host listed, gate exit status 1",
        f"{outcomes}, host listed: {is_listed}, gate exit status {gate.returncode}",
    )


case.run_test(test_case)
