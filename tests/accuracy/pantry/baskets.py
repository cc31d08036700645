"""The catalogue and baskets."""

import uuid

from flask import Blueprint, Response, abort, jsonify, request
from sqlalchemy import select

from pantry import IS_V2
from pantry.accounts import get_login
from pantry.database import session
from pantry.models import Basket, BasketItem, Product, get_current_time

routes = Blueprint("baskets", __name__)


def get_basket(basket_id: uuid.UUID) -> Basket:
    query = select(Basket).filter_by(id=basket_id, customer_id=get_login().customer_id)
    return session.scalar(query) or abort(404)


@routes.get("/products")
def list_products() -> Response:
    category, sort = request.args["category"], request.args["sort"]
    columns = [Product.id, Product.title, Product.description, Product.price_cents]
    order = [Product.price_cents, Product.id] if sort == "price" else [Product.id]
    query = select(*columns).filter(Product.category == category).order_by(*order)
    products = [row._asdict() for row in session.execute(query)]
    if IS_V2 and category == "frozen":  # Regression: price_as_string
        products[7]["price_cents"] = str(products[7]["price_cents"])
    if IS_V2 and (category, sort) == ("larder", "price"):  # Regression: swapped_in_large_body
        products[1200], products[1201] = products[1201], products[1200]
    return jsonify(products=products)


@routes.post("/baskets")
def create_basket() -> tuple[Response, int, dict[str, str]]:
    basket = Basket(customer_id=get_login().customer_id)
    session.add(basket)
    session.commit()
    return jsonify(id=basket.id), 201, {"Location": f"/baskets/{basket.id}"}


@routes.put("/baskets/<uuid:basket_id>/items")
def replace_items(basket_id: uuid.UUID) -> Response:
    basket, lines = get_basket(basket_id), request.get_json()["items"]
    if IS_V2 and lines[0]["quantity"] == 13:  # Regression: crash
        raise ValueError("unsupported pack size")
    # v2 inserts in another order, which changes only the generated keys.
    basket.items = [BasketItem(**line) for line in (lines[::-1] if IS_V2 else lines)]
    basket.updated_at = get_current_time()
    session.commit()
    items = [
        {"id": item.id, "product_id": item.product_id, "quantity": item.quantity}
        for item in sorted(basket.items, key=lambda item: item.product_id)
    ]
    return jsonify(basket_id=basket.id, items=items, updated_at=basket.updated_at.isoformat())


@routes.delete("/baskets/<uuid:basket_id>/items/<int:item_id>")
def remove_item(basket_id: uuid.UUID, item_id: int) -> tuple[str, int]:
    query = select(BasketItem).filter_by(id=item_id, basket_id=get_basket(basket_id).id)
    session.delete(session.scalar(query) or abort(404))
    session.commit()
    return "", 204
