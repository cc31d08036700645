"""ADOPT-11: a session that logs in and gets an undeclared cookie `ID.SIGNATURE` is not authenticated.

Trigger:  the login stores a random ID as the key of a row, and returns it with its HMAC in a cookie that
          the policy does not declare. Each user then writes a row that
          refers to the ID, and reads `/me`. v2 signs with a wrong key.
Expected: each side gets its own cookie back and finds its row. v1 matches, and v2 mismatches after the login.
Actual:   the cookie has production's ID and the side's signature, so every later request is inconclusive.
Control:  PostgreSQL has `wal_level = replica`, so there is no change log.
"""

import hashlib
import hmac
import os
import secrets

import user_cluster
from cluster import IS_CONTROL, Response
from user_cluster import Case, exit_with_result

USER_COUNT = 8
if IS_CONTROL:
    user_cluster.UserCluster.server_arguments = ()
case = Case(
    policy="""
shared.keep = ["request.user_id", "response.user_id", "response.visit_count"]
inbound."POST /login" = {}
inbound."POST /visits" = {}
inbound."GET /me" = {}
table.sessions.keep = ["user_id"]
table.visits.keep = ["id"]
""",
    schema="""
CREATE TABLE sessions (sid text PRIMARY KEY, user_id integer NOT NULL);
CREATE TABLE visits (id serial PRIMARY KEY, sid text NOT NULL REFERENCES sessions);
""",
    settings={"capture.session_key": '{ cookie = "sid" }'},
    environment={"SESSION_SECRET": "sandbox-placeholder"},
    production_environment={"SESSION_SECRET": "invented-production-secret"},
)


def sign_id(session_id, key):
    return f"{session_id}.{hmac.new(key.encode(), session_id.encode(), hashlib.sha256).hexdigest()}"


def verify_cookie(request):
    session_id = request.cookies["sid"].partition(".")[0]
    is_signed = request.cookies["sid"] == sign_id(session_id, os.environ["SESSION_SECRET"])
    return session_id if is_signed else None


@case.add_route("POST /login")
def log_in(request):
    session_id, user_id = secrets.token_hex(16), request.parse_json()["user_id"]
    request.execute_sql("INSERT INTO sessions VALUES (%s, %s)", session_id, user_id)
    key = "undefined" if request.is_regressed else os.environ["SESSION_SECRET"]
    return Response({}, headers={"set-cookie": f"sid={sign_id(session_id, key)}; Path=/"})


@case.add_route("POST /visits")
def add_visit(request):
    statement = "INSERT INTO visits (sid) SELECT sid FROM sessions WHERE sid = %s RETURNING id"
    return {} if request.execute_sql(statement, verify_cookie(request)) else Response({}, 401)


@case.add_route("GET /me")
def get_user(request):
    rows = request.execute_sql(
        """SELECT user_id, count(id) AS visit_count FROM sessions LEFT JOIN visits USING (sid)
           WHERE sid = %s GROUP BY user_id""",
        verify_cookie(request),
    )
    return rows[0] if rows else Response({}, 401)


def test_case(cluster):
    for user_id in range(1, USER_COUNT + 1):
        response = cluster.send_request("login", "POST", "/login", {"user_id": user_id})
        headers = {"cookie": response.headers["set-cookie"].split(";")[0]}
        cluster.send_request("later", "POST", "/visits", {}, headers)
        cluster.send_request("later", "GET", "/me", headers=headers)
    exit_with_result(
        {"v1": {"match": 2 * USER_COUNT}, "v2": {"mismatch": 2 * USER_COUNT}},
        {name: dict(cluster.replay_traffic(name)["later"]) for name in ("v1", "v2")},
    )


case.run_test(test_case)
