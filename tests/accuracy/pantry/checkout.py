"""Checkout and cancellation."""

import contextlib
import secrets
import uuid
from datetime import timedelta
from typing import Any

import stripe
from flask import Blueprint, Response, abort, jsonify, request
from sqlalchemy import update

from pantry import IS_V2, outbound
from pantry.accounts import decode_token, get_login
from pantry.baskets import get_basket
from pantry.database import session
from pantry.models import AuditEvent, Basket, Customer, Order, Product, get_current_time
from pantry.orders import describe_order, get_order

routes = Blueprint("checkout", __name__)


def build_order(basket: Basket, fields: dict[str, Any]) -> Order:
    total_cents = sum(item.quantity * item.product.price_cents for item in basket.items)
    if fields["coupon_code"] == "SPRING":
        total_cents -= 51 if IS_V2 else 50  # Regression: wrong_total
    deliver_at = get_current_time() + timedelta(hours=3)
    if IS_V2 and fields["slot"] == "night":  # Regression: wrong_time_zone
        deliver_at += timedelta(hours=1)
    return Order(
        customer_id=basket.customer_id,
        basket_id=basket.id,
        status="declined",
        total_cents=total_cents + fields["tip_cents"],
        address=fields["address"],
        options={"slot": fields["slot"], "packing": fields["packing"]},
        tracking_token=secrets.token_urlsafe(16),
        deliver_at=deliver_at,
    )


def charge_customer(customer: Customer, order: Order, fields: dict[str, Any]) -> str | None:
    """Return the payment's ID, or None if the card was declined."""
    parameters = {
        "amount": order.total_cents,
        "currency": "gbp",
        "customer": customer.stripe_customer_id,
        "payment_method": fields["payment_method"],
        "description": f"Pantry order {order.id} for {customer.name}",
        "metadata": {"order_id": str(order.id)},
        "confirm": True,
    }
    create_payment = outbound.payments.payment_intents.create
    try:
        if IS_V2 and fields["slot"] == "express":  # Regression: retry_with_new_key
            with contextlib.suppress(stripe.APIError):
                return create_payment(parameters, {"max_network_retries": 0}).id
        payment = create_payment(parameters)
    except stripe.CardError:
        return None
    if payment.metadata["order_id"] != str(order.id):
        raise ValueError(f"payment {payment.id} is not for order {order.id}")
    if IS_V2 and fields["tip_cents"] >= 900:  # Regression: second_charge
        with contextlib.suppress(stripe.StripeError):
            create_payment(parameters, {"max_network_retries": 0})
    return payment.id


def record_sale(customer: Customer, basket: Basket, order: Order) -> None:
    packing = order.options["packing"]
    for item in basket.items:
        # Regression: wrong_counter
        quantity = 1 if IS_V2 and item.quantity == 7 else item.quantity
        statement = update(Product).filter_by(id=item.product_id)
        session.execute(statement.values(sold_count=Product.sold_count + quantity))
    customer.loyalty_points = Customer.loyalty_points + order.total_cents // 100
    details = {"payment": order.payment_intent_id, "packing": {"kind": packing, "bags": 2}}
    if IS_V2 and packing == "paper":  # Regression: wrong_json_column
        details["packing"]["bags"] = 3
    for _ in range(2 if IS_V2 and packing == "crate" else 1):  # Regression: duplicate_row
        session.add(AuditEvent(order_id=order.id, kind="paid", details=details))


@routes.post("/baskets/<uuid:basket_id>/checkout")
def check_out(basket_id: uuid.UUID) -> tuple[Response, int]:
    customer, basket, fields = get_login().customer, get_basket(basket_id), request.get_json()
    if decode_token(request.authorization.token)["sub"] != str(customer.id):
        abort(403)
    # The edge issues this token, so the service has never seen it before.
    decode_token(request.headers["x-device-token"])
    order = build_order(basket, fields)
    session.add(order)
    session.commit()
    order.payment_intent_id = charge_customer(customer, order, fields)
    if order.payment_intent_id is None:
        return jsonify(error="card_declined", order_id=order.id), 402
    order.status = "paid"
    record_sale(customer, basket, order)
    session.commit()

    # Regression: wrong_message
    verb = "delayed" if IS_V2 and fields["slot"] == "dawn" else "confirmed"
    text = (
        f"Hi {customer.name}, order #{order.id} is {verb}: £{order.total_cents / 100:.2f}. "
        f"Track it at https://pantry.test/t/{order.tracking_token}"
    )
    if not (IS_V2 and fields["packing"] == "gift"):  # Regression: missing_message
        outbound.send_message_later(customer.phone, text)
    return jsonify(describe_order(order)), 201


@routes.post("/orders/<int:order_id>/cancel")
def cancel_order(order_id: int) -> tuple[Response, int]:
    order, reason = get_order(order_id), request.get_json()["reason"]
    if order.status != "paid":
        return jsonify(error="not_paid"), 400 if IS_V2 else 409  # Regression: wrong_status
    # Regression: wrong_refund
    amount = order.total_cents // 2 if IS_V2 and reason == "late" else order.total_cents
    refund = outbound.payments.refunds.create(
        {"payment_intent": order.payment_intent_id, "amount": amount}
    )
    order.status = "cancelled"
    if not (IS_V2 and reason == "duplicate"):  # Regression: missing_row
        session.add(AuditEvent(order_id=order.id, kind="cancelled", details={"reason": reason}))
    session.commit()
    return jsonify(order_id=order.id, refund_id=refund.id), 200
