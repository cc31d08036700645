"""Carts, the idempotent checkout and the payment provider's webhook."""

import hmac
import os
import re
import time
import uuid

from flask import Blueprint, abort, request
from psycopg import Connection

from delivery.service import FEATURES, IS_MIGRATED, identifiers
from delivery.service.accounts import get_session
from delivery.service.catalog import compute_delivery_fee, get_restaurant
from delivery.service.database import Row, fetch_row, fetch_rows, open_transaction
from delivery.service.orders import compute_preparation_minutes, get_dropoff
from delivery.service.outbound import add_event, call_provider, send_metric
from delivery.service.truth import reach_regression, record_tag
from delivery.signing import sign_webhook

WEBHOOK_TOLERANCE_SECONDS = 300

routes = Blueprint("checkout", __name__)


class SoldOutError(Exception):
    """A line's quantity exceeds its item's stock."""


@routes.errorhandler(SoldOutError)
def describe_sold_out(_error: SoldOutError) -> tuple[Row, int]:
    return {"error": "sold_out"}, 422 if reach_regression("sold_out_status") else 409


def get_cart(cart_id: uuid.UUID, session: Row) -> Row:
    query = "SELECT * FROM carts WHERE id = %s AND session_id = %s"
    return fetch_row(query, cart_id, session["session_id"])


@routes.post("/carts")
def create_cart() -> tuple[Row, int]:
    statement = "INSERT INTO carts (session_id, restaurant_id) VALUES (%s, %s) RETURNING id"
    session_id = get_session()["session_id"]
    return fetch_row(statement, session_id, request.get_json()["restaurant_id"]), 201


@routes.post("/carts/<uuid:cart_id>/lines")
def add_line(cart_id: uuid.UUID) -> tuple[Row, int]:
    cart, fields = get_cart(cart_id, get_session()), request.get_json()
    if fields["quantity"] == 5 and reach_regression("refused_port"):
        send_metric()
    line = fetch_row(
        "INSERT INTO cart_lines (cart_id, menu_item_id, quantity, note) VALUES (%s, %s, %s, %s)"
        " RETURNING id, quantity, note",
        *(cart["id"], fields["menu_item_id"], fields["quantity"], fields["note"]),
    )
    return line, 201


@routes.delete("/selections/<int:selection>")
def remove_line(selection: int) -> tuple[str, int]:
    fetch_row(
        "DELETE FROM cart_lines USING carts WHERE cart_lines.id = %s AND carts.id = cart_id"
        " AND session_id = %s RETURNING quantity",
        *(selection, get_session()["session_id"]),
    )
    return "", 204


def reserve_items(connection: Connection[Row], cart: Row, lines: list[Row]) -> int:
    """Decrement the stock of `lines`, and return the restaurant's next ticket number."""
    [restaurant] = connection.execute(
        "UPDATE restaurants SET last_ticket = last_ticket + 1 WHERE id = %s RETURNING last_ticket",
        [cart["restaurant_id"]],
    )
    query = "SELECT stock FROM menu_items WHERE id = %s FOR NO KEY UPDATE"
    for line in lines:
        [item] = connection.execute(query, [line["menu_item_id"]])
        if item["stock"] < line["quantity"]:
            raise SoldOutError
    for line in lines:
        is_wrong = line["quantity"] == 7 and reach_regression("wrong_stock")
        connection.execute(
            "UPDATE menu_items SET stock = stock - %s WHERE id = %s",
            [1 if is_wrong else line["quantity"], line["menu_item_id"]],
        )
    return int(restaurant["last_ticket"])


def insert_order(connection: Connection[Row], cart: Row, customer: Row, fields: Row) -> Row:
    lines = connection.execute(
        "SELECT menu_item_id, quantity, price_cents FROM cart_lines"
        " JOIN menu_items ON menu_items.id = menu_item_id WHERE cart_id = %s ORDER BY menu_item_id",
        [cart["id"]],
    ).fetchall()
    subtotal_cents = sum(line["quantity"] * line["price_cents"] for line in lines)
    ticket = reserve_items(connection, cart, lines) if "hot_counters" in FEATURES else 0
    is_wrong = fields["dropoff"] == "reception" and reach_regression("wrong_dropoff")
    [order] = connection.execute(
        "INSERT INTO orders (id, idempotency_key, reference, handover_pin, ticket, session_id,"
        " customer_id, restaurant_id, status, street, dropoff, item_count, total_cents)"
        " SELECT %s, %s, %s, %s, %s, %s, user_id, %s, 'placed', street, %s, %s, %s"
        " FROM addresses WHERE id = %s AND user_id = %s RETURNING *",
        [
            *(uuid.uuid4(), request.headers["idempotency-key"]),
            *(identifiers.generate_reference(), identifiers.generate_pin(), ticket),
            *(customer["session_id"], cart["restaurant_id"]),
            "door" if is_wrong else fields["dropoff"],
            sum(line["quantity"] for line in lines),
            subtotal_cents + compute_delivery_fee(),
            *(fields["address_id"], customer["id"]),
        ],
    )
    if IS_MIGRATED:
        connection.execute(
            "UPDATE orders SET preparation_seconds = %s WHERE id = %s",
            [compute_preparation_minutes(order) * 60, order["id"]],
        )
    add_event(
        connection, "order.placed", {"order_id": str(order["id"]), "email": customer["email"]}
    )
    return order


def charge_order(order: Row, customer: Row, payment_method: str) -> bool:
    """Return whether the provider accepted the payment."""
    fields = {
        "amount_cents": order["total_cents"],
        "method": payment_method,
        "email": customer["email"],
        "order_id": str(order["id"]),
    }
    payment = call_provider("PAYMENTS", "/v1/payments", fields)
    is_accepted = bool(payment["status"] != "declined")
    next_status = "declined" if not is_accepted else None if "webhooks" in FEATURES else "paid"
    fetch_rows(
        "UPDATE orders SET payment_id = %s, status = coalesce(%s, status) WHERE id = %s",
        *(payment["id"], next_status, order["id"]),
    )
    return is_accepted


@routes.post("/carts/<uuid:cart_id>/checkout")
def check_out(cart_id: uuid.UUID) -> tuple[Row, int]:
    """Place and charge an order. A repeated idempotency key gets the same response."""
    customer, fields = get_session("customer"), request.get_json()
    cart = get_cart(cart_id, customer)
    is_open = get_restaurant(cart["restaurant_id"])["is_open"]
    with open_transaction() as connection:
        connection.execute("SELECT FROM carts WHERE id = %s FOR UPDATE", [cart_id])
        stored_order = connection.execute(
            "SELECT * FROM orders WHERE idempotency_key = %s", [request.headers["idempotency-key"]]
        ).fetchone()
        if not stored_order and not is_open:
            return {"error": "closed"}, 409
        order = stored_order or insert_order(connection, cart, customer, fields)
    if stored_order:
        record_tag("repeated_key")
    elif not charge_order(order, customer, fields["payment_method"]):
        return {"error": "declined"}, 402
    names = ("id", "reference", "handover_pin", "ticket", "total_cents")
    return {name: order[name] for name in names} | {"dropoff": get_dropoff(order, customer)}, 201


def has_valid_signature() -> bool:
    header = request.headers.get("stripe-signature", "")
    timestamp = int(match[1]) if (match := re.match(r"t=(\d+),", header)) else 0
    expected_header = sign_webhook(os.environ["WEBHOOK_SECRET"], timestamp, request.get_data())
    is_recent = abs(time.time() - timestamp) <= WEBHOOK_TOLERANCE_SECONDS
    return is_recent and hmac.compare_digest(header.encode(), expected_header.encode())


@routes.post("/webhooks/payments")
def receive_payment() -> Row:
    is_valid = "signatures" not in FEATURES or has_valid_signature()
    if not is_valid and not reach_regression("signature_not_checked"):
        abort(400)
    event = request.get_json()
    payment = event["payment"]
    with open_transaction() as connection:
        statement = "INSERT INTO webhook_events (id) VALUES (%s) ON CONFLICT DO NOTHING"
        if connection.execute(statement, [event["id"]]).rowcount == 1:
            statement = "UPDATE orders SET status = 'paid' WHERE id = %s AND status = 'placed'"
            connection.execute(statement, [payment["order_id"]])
            is_wrong = payment["method"] == "wallet" and reach_regression("wrong_outbox_event")
            amount_cents = payment["amount_cents"] // (100 if is_wrong else 1)
            payload = {"order_id": payment["order_id"], "amount_cents": amount_cents}
            add_event(connection, "order.paid", payload)
    return {"received": True}
