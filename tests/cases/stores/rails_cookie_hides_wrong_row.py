"""STORE-3: a wrong value in an encrypted session cookie is a match, although a later request
writes it to a row.

Trigger: the database has a change log. v2 stores a tenfold discount in the cookie, and the next
request inserts it into `orders`.
"""

import base64
import hashlib
import json
import os
from urllib.parse import quote, unquote

from cryptography.hazmat.primitives.ciphers.aead import AESGCM

from store_fixture import IS_REGRESSED, count_outcomes, create_case, run_case
from user_cluster import HarnessError, exit_with_result

COOKIE, PRODUCTION_SECRET, SESSION_COUNT = "_shop_session", "0123456789abcdef" * 8, 12
case = create_case(
    "",
    schema="CREATE TABLE orders (id serial PRIMARY KEY, cart_id int, discount_cents int);",
    production_environment={"SECRET_KEY_BASE": PRODUCTION_SECRET},
)


def derive_key(secret):
    return hashlib.pbkdf2_hmac(
        "sha256", secret.encode(), b"authenticated encrypted cookie", 1000, 32
    )


def encode_base64(data):
    return base64.b64encode(data).decode()


def encrypt_session(session):
    envelope = {
        "_rails": {
            "message": encode_base64(json.dumps(session).encode()),
            "exp": None,
            "pur": f"cookie.{COOKIE}",
        }
    }
    nonce = os.urandom(12)
    sealed = AESGCM(derive_key(os.environ["SECRET_KEY_BASE"])).encrypt(
        nonce, json.dumps(envelope, separators=(",", ":")).encode(), b""
    )
    return quote("--".join(map(encode_base64, (sealed[:-16], nonce, sealed[-16:]))), safe="")


def decrypt_session(cookie):
    ciphertext, nonce, tag = map(base64.b64decode, unquote(cookie).split("--"))
    envelope = json.loads(
        AESGCM(derive_key(os.environ["SECRET_KEY_BASE"])).decrypt(nonce, ciphertext + tag, b"")
    )
    return json.loads(base64.b64decode(envelope["_rails"]["message"]))


@case.add_route("POST /coupons")
def apply_coupon(request):
    from cluster import Response

    session = {
        "cart_id": request.parse_json()["cart_id"],
        "discount_cents": 5000 if IS_REGRESSED else 500,
    }
    return Response(
        {}, headers={"set-cookie": f"{COOKIE}={encrypt_session(session)}; path=/; HttpOnly"}
    )


@case.add_route("POST /orders")
def place_order(request):
    session = decrypt_session(request.cookies[COOKIE])
    request.execute_sql(
        "INSERT INTO orders (cart_id, discount_cents) VALUES (%s, %s)",
        session["cart_id"],
        session["discount_cents"],
    )
    return {}


def write_policy(cluster):
    (cluster.directory / "cookie.key").write_text(derive_key(PRODUCTION_SECRET).hex())
    (cluster.directory / "policy.toml").write_text(f"""
shared.keep = ["request.cart_id", "cookie.{COOKIE}.cart_id", "cookie.{COOKIE}.discount_cents"]
inbound."POST /coupons" = {{}}
inbound."POST /orders" = {{}}
table.orders.keep = ["id", "cart_id", "discount_cents"]
[signature.session]
format = "rails-encrypted"
cookie = "{COOKIE}"
secret_variable = "SECRET_KEY_BASE"
decryption_key_file = "{cluster.directory}/cookie.key"
""")


def test_case(cluster):
    for cart_id in range(100, 100 + SESSION_COUNT):
        response = cluster.send_request(
            "coupon", "POST", "/coupons", {"cart_id": cart_id}, session=cart_id
        )
        cluster.send_request(
            "order",
            "POST",
            "/orders",
            {},
            {"cookie": response.headers["set-cookie"].split(";")[0]},
            session=cart_id,
        )
    if count_outcomes(cluster.replay_traffic("v1")) != {"match": 2 * SESSION_COUNT}:
        raise HarnessError("the unchanged version does not match on every request")
    outcomes = cluster.replay_traffic("v2")
    exit_with_result(
        {"mismatch": SESSION_COUNT, "gate_exit_status": 1},
        {**outcomes["order"], "gate_exit_status": cluster.run_gate()},
    )


run_case(case, test_case, write_policy)
