"""R5's opposite error: a result that follows from a side's own random value must be neither blamed nor noise.

Trigger:  `POST /tickets` stores a random code. `GET /tickets/{id}` returns its digest, and `GET /seats/{id}`
          one of two seats that it selects. v2 computes the digest and the seat in another way.
Expected: v1 matches and passes the gate, although each side has another code. v2's digests are
          mismatches, and so are its seats, except that the first ones can equal production's by chance.
Control:  the code is derived from the request, and is not random.
"""

import hashlib
import secrets

from cluster import IS_CONTROL
from user_cluster import Case, exit_with_result

TICKET_COUNT = 16
case = Case(
    policy="""
shared.keep = ["path.id", "body.id", "body.number", "body.digest", "body.seat"]
inbound."POST /tickets" = {}
inbound."GET /tickets/{id}" = {}
inbound."GET /seats/{id}" = {}
table.tickets.keep = ["id", "number", "code"]
""",
    schema="CREATE TABLE tickets (id serial PRIMARY KEY, number integer, code text)",
)


def compute_digest(text):
    return hashlib.sha256(text.encode()).hexdigest()


def read_code(request):
    statement = "SELECT code FROM tickets WHERE id = %s"
    return request.execute_sql(statement, request.path_parameters["id"])[0]["code"]


@case.add_route("POST /tickets")
def create_ticket(request):
    number = request.parse_json()["number"]
    code = compute_digest(str(number))[:32] if IS_CONTROL else secrets.token_hex(16)
    statement = "INSERT INTO tickets (number, code) VALUES (%s, %s) RETURNING id"
    return request.execute_sql(statement, number, code)[0]


@case.add_route("GET /tickets/{id}")
def get_ticket(request):
    return {"digest": compute_digest(read_code(request) + "!" * request.is_regressed)}


@case.add_route("GET /seats/{id}")
def get_seat(request):
    index = int(compute_digest(read_code(request)), 16) + request.is_regressed
    return {"seat": ["window", "aisle"][index % 2]}


def test_case(cluster):
    for number in range(TICKET_COUNT):
        body, session = {"number": 4400 + number}, f"user{number}"
        ticket = cluster.send_request("write", "POST", "/tickets", body, session=session)
        for name in ("tickets", "seats"):
            path = f"/{name}/{ticket.parse_json()['id']}"
            cluster.send_request(name, "GET", path, session=session)
    own, own_gate_status = cluster.replay_traffic("v1"), cluster.run_gate()
    regressed = cluster.replay_traffic("v2")
    exit_with_result(
        {"v1": [TICKET_COUNT, TICKET_COUNT, 0], "v2": [TICKET_COUNT, True]},
        {
            "v1": [own["tickets"]["match"], own["seats"]["match"], own_gate_status],
            "v2": [regressed["tickets"]["mismatch"], regressed["seats"]["mismatch"] >= 4],
        },
    )


case.run_test(test_case)
