"""Sign-up, verification and login."""

import hashlib
import os
import secrets
from datetime import timedelta

import jwt
from flask import Blueprint, Response, abort, jsonify, request
from sqlalchemy import select

from pantry import IS_V2, outbound
from pantry.database import hash_password, session
from pantry.models import Customer, Login, get_current_time

routes = Blueprint("accounts", __name__)


def hash_token(token: str) -> str:
    return hashlib.sha256(token.encode()).hexdigest()


def get_login() -> Login:
    return session.get(Login, hash_token(request.cookies.get("sid", ""))) or abort(401)


def decode_token(token: str) -> dict[str, str]:
    try:
        return jwt.decode(token, os.environ["JWT_SECRET"], ["HS256"])
    except jwt.InvalidTokenError:
        abort(403)


def log_in(customer: Customer, *, is_http_only: bool = True) -> Response:
    token = secrets.token_urlsafe(24)
    expires_at = get_current_time() + timedelta(hours=2)
    session.add(Login(token_hash=hash_token(token), customer=customer, expires_at=expires_at))
    session.commit()
    claims = {"sub": str(customer.id), "exp": expires_at}
    response = jsonify(
        customer={"id": customer.id, "name": customer.name, "email": customer.email},
        access_token=jwt.encode(claims, os.environ["JWT_SECRET"]),
        expires=int(expires_at.timestamp()),
    )
    response.set_cookie("sid", token, expires=expires_at, httponly=is_http_only, samesite="Lax")
    return response


@routes.post("/signup")
def sign_up() -> tuple[Response, int]:
    fields = request.get_json()
    password_hash = hash_password(fields["password"])
    if IS_V2 and fields["source"] == "kiosk":  # Regression: plaintext_password
        password_hash = fields["password"]
    if IS_V2 and fields["source"] == "referral":  # Regression: undeclared_host
        outbound.report_referral(fields["source"])
    account = outbound.payments.customers.create({"email": fields["email"], "name": fields["name"]})
    code = str(100_000 + secrets.randbelow(900_000))
    customer = Customer(
        **{name: fields[name] for name in ("email", "name", "phone")},
        password_hash=password_hash,
        stripe_customer_id=account.id,
        verification_code=code,
    )
    outbound.send_message(customer.phone, f"Welcome, {customer.name}! Your code is {code}.")
    return log_in(customer), 201


@routes.post("/verify")
def verify_phone() -> Response:
    customer = get_login().customer
    if request.form["otp"] != customer.verification_code:
        abort(400)
    customer.verification_code = None
    session.commit()
    return jsonify(verified=True)


@routes.post("/login")
def check_password() -> Response:
    fields = request.get_json()
    customer = session.scalar(select(Customer).filter_by(email=fields["email"])) or abort(401)
    salt = customer.password_hash.split("$")[1]
    if hash_password(fields["password"], salt) != customer.password_hash:
        abort(401)
    # Regression: readable_cookie
    return log_in(customer, is_http_only=not (IS_V2 and fields["remember"]))


@routes.post("/logout")
def log_out() -> tuple[str, int]:
    session.delete(get_login())
    session.commit()
    return "", 204
