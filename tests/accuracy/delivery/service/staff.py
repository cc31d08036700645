"""The kitchens' and the couriers' routes."""

import os
import uuid

from flask import Blueprint, request

from delivery.service.accounts import get_session
from delivery.service.database import Row, fetch_row, fetch_rows
from delivery.service.outbound import call_provider, send_message
from delivery.service.truth import reach_regression

BASE_PAYOUT_CENTS = 350

routes = Blueprint("staff", __name__)


@routes.get("/kitchen/orders")
def list_kitchen_orders() -> Row:
    orders = fetch_rows(
        "SELECT orders.id, ticket, status, item_count, name FROM orders"
        " JOIN users ON users.id = customer_id WHERE orders.restaurant_id = %s"
        " AND status IN ('paid', 'accepted') ORDER BY placed_at LIMIT 50",
        get_session("kitchen")["restaurant_id"],
    )
    return {"orders": orders}


@routes.get("/kitchen/stock")
def list_stock() -> Row:
    query = "SELECT id, stock FROM menu_items WHERE restaurant_id = %s ORDER BY id"
    return {"items": fetch_rows(query, get_session("kitchen")["restaurant_id"])}


def advance_kitchen_order(order_id: uuid.UUID, old_status: str, new_status: str) -> Row:
    return fetch_row(
        "UPDATE orders SET status = %s WHERE id = %s AND restaurant_id = %s AND status = %s"
        " RETURNING *",
        *(new_status, order_id, get_session("kitchen")["restaurant_id"], old_status),
        missing_status=409,
    )


@routes.post("/kitchen/orders/<uuid:order_id>/accept")
def accept_order(order_id: uuid.UUID) -> Row:
    order = advance_kitchen_order(order_id, "paid", "accepted")
    details = fetch_row(
        "SELECT users.name, terminal FROM users, restaurants"
        " WHERE users.id = %s AND restaurants.id = %s",
        *(order["customer_id"], order["restaurant_id"]),
    )
    is_wrong = details["terminal"] == "legacy" and reach_regression("wrong_signing_key")
    signing_key = os.environ["RETIRED_TERMINAL_KEY" if is_wrong else "TERMINAL_KEY"]
    fields = {"order_id": str(order_id), "ticket": order["ticket"], "name": details["name"]}
    call_provider("PARTNER", "/v1/tickets", fields, signing_key)
    return {"status": order["status"]}


@routes.post("/kitchen/orders/<uuid:order_id>/ready")
def finish_order(order_id: uuid.UUID) -> Row:
    return {"status": advance_kitchen_order(order_id, "accepted", "ready")["status"]}


@routes.get("/courier/jobs")
def list_jobs() -> Row:
    jobs = fetch_rows(
        "SELECT id, courier_id, street, dropoff FROM orders WHERE status = 'ready'"
        " AND (courier_id IS NULL OR courier_id = %s) ORDER BY placed_at LIMIT 10",
        get_session("courier")["id"],
    )
    return {"jobs": jobs}


@routes.post("/courier/jobs/<uuid:job>/pickup")
def pick_up_order(job: uuid.UUID) -> Row:
    """Give the order to the first courier who asks, unless dispatch has assigned it."""
    courier = get_session("courier")
    order = fetch_row(
        "UPDATE orders SET status = 'picked_up', courier_id = %s FROM users WHERE orders.id = %s"
        " AND users.id = customer_id AND status = 'ready' AND coalesce(courier_id, %s) = %s"
        " RETURNING status, street, phone",
        *(courier["id"], job, courier["id"], courier["id"]),
        missing_status=409,
    )
    send_message(order["phone"], f"{courier['name']} has your order.", is_load_balanced=True)
    return {"status": order["status"], "street": order["street"]}


@routes.post("/courier/jobs/<uuid:job>/handover")
def hand_over_order(job: uuid.UUID) -> Row:
    courier = get_session("courier")
    order = fetch_row(
        "UPDATE orders SET status = 'delivered' WHERE id = %s AND courier_id = %s"
        " AND status = 'picked_up' AND handover_pin = %s RETURNING tip_cents",
        *(job, courier["id"], request.get_json()["handover_pin"]),
        missing_status=409,
    )
    is_wrong = order["tip_cents"] > 0 and reach_regression("tip_not_paid_out")
    amount_cents = BASE_PAYOUT_CENTS + (0 if is_wrong else order["tip_cents"])
    fields = {"email": courier["email"], "order_id": str(job), "amount_cents": amount_cents}
    return {"transfer_id": call_provider("PAYMENTS", "/v1/transfers", fields)["id"]}
