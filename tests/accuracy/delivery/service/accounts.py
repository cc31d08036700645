"""Sessions, logins and the customer's account."""

import hmac
import secrets

from flask import Blueprint, Response, abort, jsonify, request

from delivery.dataset import encode_token, hash_password
from delivery.service import FEATURES
from delivery.service.database import Row, fetch_row, fetch_rows
from delivery.service.truth import reach_regression

routes = Blueprint("accounts", __name__)


def get_session(role: str | None = None) -> Row:
    """Return `session_id` and the user's columns, which are null for a guest."""
    session = fetch_row(
        "SELECT sessions.id AS session_id, users.* FROM sessions"
        " LEFT JOIN users ON users.id = user_id WHERE token = %s",
        encode_token(request.cookies.get("sid", ""), FEATURES),
        missing_status=401,
    )
    return session if role in (None, session["role"]) else abort(403)


def set_cookie(response: Response, token: str) -> Response:
    response.set_cookie("sid", token, max_age=86_400, httponly=True, samesite="Lax")
    return response


@routes.post("/sessions")
def create_session() -> tuple[Response, int]:
    token = secrets.token_urlsafe(24)
    fetch_rows("INSERT INTO sessions (token) VALUES (%s)", encode_token(token, FEATURES))
    return set_cookie(jsonify(role="guest"), token), 201


@routes.post("/login")
def log_in() -> Response:
    session, fields = get_session(), request.get_json()
    user = fetch_row("SELECT * FROM users WHERE email = %s", fields["email"], missing_status=401)
    password_hash = hash_password(fields["password"], user["password_hash"].split("$")[1])
    if not hmac.compare_digest(password_hash, user["password_hash"]):
        abort(401)
    is_rotated = "cookie_rotation" in FEATURES
    token = secrets.token_urlsafe(24) if is_rotated else request.cookies["sid"]
    fetch_rows(
        "UPDATE sessions SET token = %s, user_id = %s WHERE id = %s",
        *(encode_token(token, FEATURES), user["id"], session["session_id"]),
    )
    response = jsonify(id=user["id"], role=user["role"], name=user["name"])
    return set_cookie(response, token) if is_rotated else response


@routes.post("/logout")
def log_out() -> tuple[str, int]:
    fetch_rows("UPDATE sessions SET token = NULL WHERE id = %s", get_session()["session_id"])
    return "", 204


@routes.get("/account")
def show_account() -> Row:
    user = get_session("customer")
    if user["credit_cents"] > 0 and reach_regression("credit_in_wrong_unit"):
        user["credit_cents"] //= 100
    return {name: user[name] for name in ("name", "email", "credit_cents", "loyalty_points")}


@routes.get("/account/addresses")
def list_addresses() -> Row:
    query = "SELECT id, street FROM addresses WHERE user_id = %s ORDER BY id"
    addresses = fetch_rows(query, get_session("customer")["id"])
    if "masked_order" in FEATURES:
        is_reversed = request.args["view"] == "map" and reach_regression("reversed_addresses")
        addresses.sort(key=lambda address: address["street"], reverse=is_reversed)
    return {"addresses": addresses}
