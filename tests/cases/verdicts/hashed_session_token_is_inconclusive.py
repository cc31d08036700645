"""B5: no state reproduces a request whose session token is stored as a hash.

Trigger:  A login stores the SHA-256 of its token. The session then reads a fee that staff changed
          after the snapshot, which only the change log has. The candidate is production's version.
          `--control` stores the token itself.
Expected: Each quote is a `match`.
Actual:   They are inconclusive.
"""

import hashlib
import os
import secrets
import time

from node_cluster import IS_CONTROL_RUN, Case, Response

QUOTE_COUNT = 2
case = Case(
    settings={"replay.candidate": '"v1"'},
    environment={"IS_TOKEN_HASHED": str(int(not IS_CONTROL_RUN))},
    schema="""
CREATE TABLE fees (id int PRIMARY KEY, cents int);
INSERT INTO fees VALUES (1, 250);
CREATE TABLE sessions (token text PRIMARY KEY);
""",
    policy="""
[inbound."POST /login"]
[inbound."GET /quote"]
keep = ["response.fee_cents"]
[table.fees]
keep = ["id", "cents"]
[table.sessions]
""",
)


def encode_token(token):
    is_hashed = os.environ["IS_TOKEN_HASHED"] == "1"
    return hashlib.sha256(token.encode()).hexdigest() if is_hashed else token


@case.add_route("POST /login")
def create_session(request):
    token = secrets.token_hex(16)
    request.execute_sql("INSERT INTO sessions VALUES (%s)", encode_token(token))
    return Response({}, headers={"set-cookie": f"sid={token}"})


@case.add_route("GET /quote")
def get_quote(request):
    token = encode_token(request.cookies.get("sid", ""))
    if not request.execute_sql("SELECT 1 FROM sessions WHERE token = %s", token):
        return Response({}, 401)
    return {"fee_cents": request.execute_sql("SELECT cents FROM fees")[0]["cents"]}


def test_case(cluster):
    cluster.start_run()
    cookie = cluster.send_request("login", "POST", "/login", session="user").headers["set-cookie"]
    cluster.execute_sql("UPDATE fees SET cents = 300")
    time.sleep(0.5)
    for _ in range(QUOTE_COUNT):
        cluster.send_request("quote", "GET", "/quote", headers={"cookie": cookie}, session="user")
    match_count = cluster.finish_run()["quote"]["match"]
    return f"{QUOTE_COUNT} quotes match", f"{match_count} quotes match"


case.run_test(test_case)
