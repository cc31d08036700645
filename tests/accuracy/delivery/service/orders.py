"""What a customer can do with an order."""

import uuid

from flask import Blueprint, request

from delivery.service import FEATURES, IS_REGRESSED, identifiers
from delivery.service.accounts import get_session
from delivery.service.database import Row, fetch_row, fetch_rows, open_transaction
from delivery.service.outbound import call_provider, schedule_task, send_message
from delivery.service.truth import reach_regression, record_regression

FREE_CANCELLATION_SECONDS = 1.5
CANCELLATION_FEE_CENTS = 250

routes = Blueprint("orders", __name__)


def get_order(order_id: uuid.UUID, customer: Row) -> Row:
    query = "SELECT * FROM orders WHERE id = %s AND customer_id = %s"
    return fetch_row(query, order_id, customer["id"])


def is_placed_in_session(order: Row, customer: Row) -> bool:
    """A session sees its own shadow writes, and production's rows for all others."""
    return bool(order["session_id"] == customer["session_id"])


def get_dropoff(order: Row, customer: Row) -> str:
    if order["dropoff"] == "reception" and is_placed_in_session(order, customer):
        record_regression("wrong_dropoff")
    return str(order["dropoff"])


def compute_preparation_minutes(order: Row) -> int:
    return int(10 + 2 * order["item_count"])


def get_preparation_minutes(order: Row, customer: Row) -> int:
    is_misread = order["dropoff"] == "lobby" and "migration" in FEATURES
    if is_misread and is_placed_in_session(order, customer):
        record_regression("misread_new_column")
    if (seconds := order.get("preparation_seconds")) is None:
        return compute_preparation_minutes(order)
    return int(seconds if is_misread and IS_REGRESSED else seconds // 60)


def describe_order(order: Row, customer: Row) -> Row:
    names = ("id", "reference", "status", "street", "total_cents", "tip_cents")
    return {name: order[name] for name in names} | {
        "dropoff": get_dropoff(order, customer),
        "preparation_minutes": get_preparation_minutes(order, customer),
        "placed_at": order["placed_at"].isoformat(),
        "updated_at": order["updated_at"].isoformat(),
    }


def add_ledger_entry(order_id: uuid.UUID, kind: str, amount_cents: int) -> None:
    fetch_rows(
        "INSERT INTO ledger_entries (entry_key, order_id, kind, amount_cents)"
        " VALUES (%s, %s, %s, %s)",
        *(identifiers.generate_ulid(), order_id, kind, amount_cents),
    )


@routes.get("/orders")
def list_orders() -> Row:
    customer = get_session("customer")
    query = "SELECT * FROM orders WHERE customer_id = %s ORDER BY placed_at DESC LIMIT 3"
    orders = fetch_rows(query, customer["id"])
    return {"orders": [describe_order(order, customer) for order in orders]}


@routes.get("/orders/<uuid:order_id>")
def show_order(order_id: uuid.UUID) -> Row:
    customer = get_session("customer")
    order, courier = get_order(order_id, customer), None
    if order["courier_id"]:
        courier = fetch_row("SELECT name, vehicle FROM users WHERE id = %s", order["courier_id"])
        if order["status"] == "picked_up" and reach_regression("courier_vehicle_missing"):
            del courier["vehicle"]
    return describe_order(order, customer) | {"courier": courier}


@routes.post("/orders/<uuid:order_id>/cancel")
def cancel_order(order_id: uuid.UUID) -> Row:
    order = fetch_row(
        "UPDATE orders SET status = 'cancelled' WHERE id = %s AND customer_id = %s"
        " AND status IN ('placed', 'paid', 'accepted', 'ready')"
        " RETURNING payment_id, total_cents, extract(epoch FROM now() - placed_at) AS age_seconds",
        *(order_id, get_session("customer")["id"]),
        missing_status=409,
    )
    is_late = "clock_rules" in FEATURES and order["age_seconds"] > FREE_CANCELLATION_SECONDS
    has_fee = is_late and not reach_regression("late_cancellation_is_free")
    amount_cents = order["total_cents"] - (CANCELLATION_FEE_CENTS if has_fee else 0)
    fields = {"payment_id": order["payment_id"], "amount_cents": amount_cents}
    refund = call_provider("PAYMENTS", "/v1/refunds", fields)
    add_ledger_entry(order_id, "refund", -amount_cents)
    return {"refund_id": refund["id"]}


@routes.post("/orders/<uuid:order_id>/tips")
def add_tip(order_id: uuid.UUID) -> tuple[Row, int]:
    amount_cents = request.get_json()["amount_cents"]
    order = fetch_row(
        "UPDATE orders SET tip_cents = tip_cents + %s WHERE id = %s AND customer_id = %s"
        " RETURNING tip_cents",
        *(amount_cents, order_id, get_session("customer")["id"]),
    )
    if not (amount_cents == 500 and reach_regression("omitted_transaction")):
        add_ledger_entry(order_id, "tip", amount_cents)
    return order, 201


@routes.post("/orders/<uuid:order_id>/rating")
def rate_order(order_id: uuid.UUID) -> tuple[Row, int]:
    customer, star_count = get_session("customer"), request.get_json()["stars"]
    points = get_order(order_id, customer)["item_count"] * 10
    is_late = "background_tasks" in FEATURES
    is_wrong = is_late and star_count == 1 and reach_regression("wrong_late_row")

    def award_points() -> None:
        with open_transaction() as connection:
            connection.execute(
                "INSERT INTO loyalty_entries (voucher_number, user_id, points) VALUES (%s, %s, %s)",
                [identifiers.generate_number(), customer["id"], -points if is_wrong else points],
            )
            connection.execute(
                "UPDATE users SET loyalty_points = loyalty_points + %s WHERE id = %s",
                [points, customer["id"]],
            )
        send_message(customer["phone"], f"Thank you for your rating, {customer['name']}.")

    schedule_task(award_points)
    return {"stars": star_count}, 202


@routes.post("/orders/<uuid:order_id>/shares")
def share_order(order_id: uuid.UUID) -> tuple[Row, int]:
    order, token = get_order(order_id, get_session("customer")), identifiers.generate_share_token()
    is_affected = identifiers.IS_RANDOM and request.get_json()["channel"] == "clipboard"
    if is_affected and reach_regression("undefined_token"):
        token = "undefined-undefined"
    fetch_rows("INSERT INTO shares (token, order_id) VALUES (%s, %s)", token, order["id"])
    return {"share_token": token}, 201


@routes.get("/tracking/<code>")
def track_order(code: str) -> Row:
    return fetch_row(
        "SELECT reference, status FROM shares JOIN orders ON orders.id = order_id"
        " WHERE token = %s ORDER BY shares.id DESC LIMIT 1",
        code,
    )


@routes.post("/orders/<uuid:order_id>/complaints")
def create_complaint(order_id: uuid.UUID) -> tuple[Row, int]:
    order = get_order(order_id, get_session("customer"))
    statement = "INSERT INTO complaints (order_id, customer_id) VALUES (%s, %s) RETURNING id"
    return fetch_row(statement, order["id"], order["customer_id"]), 201


def get_complaint(complaint_id: int) -> Row:
    query = "SELECT * FROM complaints WHERE id = %s AND customer_id = %s"
    return fetch_row(query, complaint_id, get_session("customer")["id"])


@routes.post("/threads/<int:number>/messages")
def add_message(number: int) -> tuple[Row, int]:
    message = fetch_row(
        "INSERT INTO messages (complaint_id, author, content) VALUES (%s, 'customer', %s)"
        " RETURNING id",
        *(get_complaint(number)["id"], request.get_json()["content"]),
    )
    return message, 201


@routes.get("/threads/<int:number>")
def show_thread(number: int) -> Row:
    status = get_complaint(number)["status"]
    query = "SELECT id, author, content FROM messages WHERE complaint_id = %s ORDER BY id"
    return {"status": status, "messages": fetch_rows(query, number)}
