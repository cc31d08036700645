"""ROUTE-7: a 304 is inconclusive if the client got its `ETag` outside the session, so production's
own version fails the gate.

Trigger: the `ETag` is a hash of the body, as in Express. The client got it before it had a session
key, or in an earlier visit, and revalidates it as a browser does.
Expected: the gate passes, or the verdict names masking as its reason.
Actual: both sides answer 200, and the verdict is `state`.
Cause: the `http` preset tokenizes `If-None-Match`, and a tag is rewritten only in the session whose
response had it (crates/diff/src/identifier/learn.rs).
--control: both requests are in one session.
"""

import base64
import hashlib
import json

from cluster import IS_CONTROL, Response
from user_cluster import Case, exit_with_result

POLICY = """
inbound."GET /users/{user_id}".keep = ["path.user_id", "response.id"]
table.users.keep = ["id"]
"""
SCHEMA = """
CREATE TABLE users (id serial PRIMARY KEY, full_name text);
INSERT INTO users (full_name) SELECT 'Morag MacLeod' FROM generate_series(1, 20);
"""
case = Case(POLICY, schema=SCHEMA)


@case.add_route("GET /users/{user_id}")
def get_user(request):
    user_id = request.path_parameters["user_id"]
    user = request.execute_sql("SELECT * FROM users WHERE id = %s", user_id)[0]
    body = json.dumps(user).encode()
    tag = f'W/"{len(body):x}-{base64.b64encode(hashlib.sha1(body).digest()).decode()[:27]}"'
    if request.headers.get("if-none-match") == tag:
        return Response(status=304, headers={"etag": tag})
    return Response(user, headers={"etag": tag})


def test_case(cluster):
    for user_id in range(1, 21):
        target = f"/users/{user_id}"
        tag = cluster.send_request("first", "GET", target, session=user_id).headers["etag"]
        headers, session = {"if-none-match": tag}, user_id if IS_CONTROL else None
        cluster.send_request("second", "GET", target, headers=headers, session=session)
    cluster.replay_traffic("v1")
    exit_with_result({"gate_exit_status": 0}, {"gate_exit_status": cluster.run_gate()})


case.run_test(test_case)
