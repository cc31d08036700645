"""ROUTE-6: a candidate that stores the hash of the wrong text passes the gate, although no new user
can log in.

Trigger: `POST /signup` stores a salted PBKDF2 hash in Django's format. The candidate hashes the
password twice. The user then logs in; neither request has a session key yet.
Expected: the gate fails.
Actual: every signup and login matches, and the gate passes.
--control: the hash has a constant salt.
"""

import base64
import hashlib
import secrets

from cluster import IS_CONTROL, Response
from user_cluster import Case, HarnessError, exit_with_result

CONSTANT_SALT = "0123456789abcdef"


def hash_password(password, salt):
    digest = hashlib.pbkdf2_hmac("sha256", password.encode(), salt.encode(), 1000)
    return f"pbkdf2_sha256$1000${salt}${base64.b64encode(digest).decode()}"


POLICY = f"""
inbound."POST /signup".keep = ["response.status"]
inbound."POST /login".keep = ["response.status"]
table.users.keep = ["id"]
table.users.redact_as.password_hash = "{hash_password("Redacted-0000", CONSTANT_SALT)}"
"""
case = Case(
    POLICY,
    schema="CREATE TABLE users (id serial PRIMARY KEY, email text UNIQUE, password_hash text);",
)


@case.add_route("POST /signup")
def create_user(request):
    form, salt = request.parse_json(), CONSTANT_SALT if IS_CONTROL else secrets.token_hex(8)
    password_hash = hash_password(form["password"], salt)
    if request.is_regressed:
        password_hash = hash_password(password_hash, salt)
    statement = "INSERT INTO users (email, password_hash) VALUES (%s, %s)"
    request.execute_sql(statement, form["email"], password_hash)
    return {"status": "created"}


@case.add_route("POST /login")
def authenticate_user(request):
    form = request.parse_json()
    for row in request.execute_sql("SELECT * FROM users WHERE email = %s", form["email"]):
        salt = row["password_hash"].split("$")[2]
        if hash_password(form["password"], salt) == row["password_hash"]:
            return {"status": "accepted"}
    return Response({"status": "refused"}, 401)


def test_case(cluster):
    for index in range(20):
        form = {"email": f"user{index}@shop.test", "password": secrets.token_hex(8)}
        cluster.send_request("create", "POST", "/signup", form)
        cluster.send_request("login", "POST", "/login", form)
    cluster.replay_traffic("v1")
    if cluster.run_gate() != 0:
        raise HarnessError("the unchanged version fails the gate")
    cluster.replay_traffic("v2")
    exit_with_result({"gate_exit_status": 1}, {"gate_exit_status": cluster.run_gate()})


case.run_test(test_case)
