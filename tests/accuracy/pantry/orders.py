"""Orders as JSON, XML and HTML."""

from typing import Any
from xml.etree import ElementTree

from flask import Blueprint, Response, abort, jsonify, render_template_string, request
from sqlalchemy import select

from pantry import IS_V2
from pantry.accounts import get_login
from pantry.database import session
from pantry.models import Order

routes = Blueprint("orders", __name__)

TRACKING_PAGE = """<html><head><title>Order {{ order.id }}</title></head><body>
<h1>Order {{ order.id }} is {{ order.status }}</h1>
<p>To {{ order.address }}, due {{ order.deliver_at.isoformat() }}.</p>
<a href="/orders/{{ order.id }}/invoice">Invoice</a></body></html>"""


def get_order(order_id: int) -> Order:
    query = select(Order).filter_by(id=order_id, customer_id=get_login().customer_id)
    return session.scalar(query) or abort(404)


def describe_order(order: Order) -> dict[str, Any]:
    return {
        "id": order.id,
        "status": order.status,
        "total_cents": order.total_cents,
        "address": order.address,
        "options": order.options,
        "deliver_at": order.deliver_at.isoformat(),
        "tracking_url": f"https://pantry.test/t/{order.tracking_token}",
    }


@routes.get("/orders/<int:order_id>")
def show_order(order_id: int) -> Response:
    description = describe_order(get_order(order_id))
    if IS_V2 and description["options"]["slot"] == "weekend":  # Regression: missing_field
        del description["address"]
    return jsonify(description)


@routes.get("/orders")
def list_orders() -> tuple[Response, dict[str, str]]:
    limit = int(request.args["limit"])
    query = select(Order).filter_by(customer_id=get_login().customer_id)
    orders = session.scalars(query.order_by(Order.id.desc()).limit(limit))
    scope = "public" if IS_V2 and limit == 1 else "private"  # Regression: public_cache
    return jsonify([describe_order(order) for order in orders]), {"Cache-Control": scope}


@routes.get("/orders/<int:order_id>/invoice")
def show_invoice(order_id: int) -> Response:
    order = get_order(order_id)
    # Regression: wrong_xml_attribute
    currency = "EUR" if IS_V2 and order.options["packing"] == "chilled" else "GBP"
    invoice = ElementTree.Element("invoice", number=f"INV-{order.id}")
    ElementTree.SubElement(invoice, "address").text = order.address
    ElementTree.SubElement(invoice, "issued_at").text = order.created_at.isoformat()
    total = ElementTree.SubElement(invoice, "total", currency=currency)
    total.text = f"{order.total_cents / 100:.2f}"
    if IS_V2:
        ElementTree.indent(invoice)
    return Response(ElementTree.tostring(invoice, "unicode"), mimetype="application/xml")


@routes.get("/t/<token>")
def track_order(token: str) -> str:
    query = select(Order).filter_by(tracking_token=token, customer_id=get_login().customer_id)
    page = TRACKING_PAGE.replace("><", ">\n  <") if IS_V2 else TRACKING_PAGE
    return render_template_string(page, order=session.scalar(query) or abort(404))
