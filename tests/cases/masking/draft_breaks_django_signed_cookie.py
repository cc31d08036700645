"""USER-26: the recipe for Django's signed-cookie sessions in docs/credentials.md does not work
with a drafted policy.

Trigger: the policy follows the recipe (`format = "django"`, `password_hash`, and `keep` for
`_auth_user_id` and `_auth_user_backend`), and its route has `known_keys = []`, as every route
of `policy suggest` has. The service below checks the cookie as Django does.
Expected: a logged-in user's requests match on production's own version.
Actual: all are inconclusive, because both sides treat the user as logged out. `policy check`
reports nothing.
Cause: with `known_keys`, the payload's key `_auth_user_hash` is tokenized, since no selector
names it. The signer (crates/masking/src/signature/sign.rs:19, `DJANGO_AUTH_HASH_KEY`) then
finds no hash to replace.
--control: the route has no `known_keys`.
"""

import base64
import hashlib
import hmac
import json
import os
import string
import time

from cluster import IS_CONTROL, Response
from user_cluster import Case, exit_with_result

PRODUCTION_SECRET, PRODUCTION_PASSWORD_HASH, REDACTED_PASSWORD_HASH = (
    "production-secret",
    "md5$salt$original",
    "md5$salt$redacted",
)
case = Case(
    schema=f"CREATE TABLE users (id int PRIMARY KEY, password text); INSERT INTO users VALUES (7, '{PRODUCTION_PASSWORD_HASH}');",
    production_environment={"SECRET_KEY": PRODUCTION_SECRET},
    policy=f"""
[shared]
keep = ["cookie.sessionid._auth_user_id", "cookie.sessionid._auth_user_backend"]
[inbound."GET /profile"]
{"" if IS_CONTROL else "known_keys = []"}
[table.users]
keep = ["id"]
redact_as = {{ password = "{REDACTED_PASSWORD_HASH}" }}
[signature.session]
format = "django"
secret_variable = "SECRET_KEY"
password_hash = "{REDACTED_PASSWORD_HASH}"
""",
)


def encode_base64(data):
    return base64.urlsafe_b64encode(data).rstrip(b"=").decode()


def encode_base62(number):
    return (encode_base62(number // 62) if number >= 62 else "") + (
        string.digits + string.ascii_uppercase + string.ascii_lowercase
    )[number % 62]


def compute_salted_hmac(salt, message, secret):
    return hmac.digest(
        hashlib.sha256((salt + secret).encode()).digest(), message.encode(), "sha256"
    )


def compute_signature(message, secret):
    return encode_base64(
        compute_salted_hmac(
            "django.contrib.sessions.backends.signed_cookiessigner", message, secret
        )
    )


def compute_user_hash(password_hash, secret):
    return compute_salted_hmac(
        "django.contrib.auth.models.AbstractBaseUser.get_session_auth_hash", password_hash, secret
    ).hex()


@case.add_route("GET /profile")
def get_profile(request):
    message, signature = request.cookies["sessionid"].rsplit(":", 1)
    session, secret = (
        json.loads(base64.urlsafe_b64decode(message.split(":")[0] + "==")),
        os.environ["SECRET_KEY"],
    )
    password_hash = request.execute_sql(
        "SELECT password FROM users WHERE id = %s", session["_auth_user_id"]
    )[0]["password"]
    is_valid = signature == compute_signature(message, secret) and session.get(
        "_auth_user_hash"
    ) == compute_user_hash(password_hash, secret)
    return Response({}, 200 if is_valid else 403)


def test_case(cluster):
    session = {
        "_auth_user_id": "7",
        "_auth_user_backend": "django.contrib.auth.backends.ModelBackend",
        "_auth_user_hash": compute_user_hash(PRODUCTION_PASSWORD_HASH, PRODUCTION_SECRET),
    }
    message = f"{encode_base64(json.dumps(session).encode())}:{encode_base62(int(time.time()))}"
    for _ in range(6):
        cluster.send_request(
            "profile",
            "GET",
            "/profile",
            headers={
                "cookie": f"sessionid={message}:{compute_signature(message, PRODUCTION_SECRET)}"
            },
        )
    exit_with_result({"match": 6}, dict(cluster.replay_traffic("v1")["profile"]))


case.run_test(test_case)
