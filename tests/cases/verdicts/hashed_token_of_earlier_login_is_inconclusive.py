"""B5: a session whose login preceded the capture is not authenticated if its token is stored as a hash.

Trigger:  Production's row has the SHA-256 of a token that was issued before the snapshot. The session
          sends that token. The candidate is production's version. `--control` stores the token itself.
Expected: The request is a `match`.
Actual:   It is inconclusive, since the hash of the masked token is not the masked hash.
"""

import hashlib
import os

from node_cluster import IS_CONTROL_RUN, Case, Response

TOKEN = "9f31c07be2d84a65b1e7035ac8d2f694"
STORES_HASH = os.environ.get("STORES_HASH", str(int(not IS_CONTROL_RUN)))


def encode_token(token):
    return hashlib.sha256(token.encode()).hexdigest() if STORES_HASH == "1" else token


case = Case(
    settings={"replay.candidate": '"v1"'},
    environment={"STORES_HASH": STORES_HASH},
    schema=f"""
CREATE TABLE sessions (token text PRIMARY KEY);
INSERT INTO sessions VALUES ('{encode_token(TOKEN)}');
""",
    policy='[inbound."GET /quote"]\n[table.sessions]\n',
)


@case.add_route("GET /quote")
def get_quote(request):
    token = encode_token(request.cookies.get("sid", ""))
    rows = request.execute_sql("SELECT 1 FROM sessions WHERE token = %s", token)
    return Response({}, 200 if rows else 401)


def test_case(cluster):
    cluster.start_run()
    cluster.send_request(
        "quote", "GET", "/quote", headers={"cookie": f"sid={TOKEN}"}, session="user"
    )
    return {"match": 1}, dict(cluster.finish_run()["quote"])


case.run_test(test_case)
