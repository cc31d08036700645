"""The home page, search, menus and delivery quotes."""

import os
import random
import time

from flask import Blueprint, g, request

from delivery.regressions import REFUSED_HOST
from delivery.service import FEATURES, IS_REGRESSED
from delivery.service.accounts import get_session
from delivery.service.database import Row, fetch_row, fetch_rows
from delivery.service.outbound import call_provider, send_datapoint
from delivery.service.truth import JOURNAL_PATH, reach_regression, record_tag

BANNERS = ["free_delivery", "new_menus", "refer_a_friend"]
MENU_CACHE_SECONDS = float(os.environ.get("MENU_CACHE_SECONDS", 2 if "cache" in FEATURES else 0))
RANKING_SECONDS = 0.015

routes = Blueprint("catalog", __name__)
# Each restaurant's items, with the monotonic time at which they expire.
menu_cache: dict[int, tuple[float, list[Row]]] = {}
# The data race: the regressed version reads this, which every thread writes, in place of `g`.
last_language = "en"


@routes.before_app_request
def select_language() -> None:
    global last_language
    g.language = last_language = request.headers.get("accept-language", "en")


def is_happy_hour() -> bool:
    """Happy hour is 7 s of every 17 s, by the service's clock."""
    return "clock_rules" in FEATURES and time.time() % 17 < 7


def get_restaurant(restaurant_id: int) -> Row:
    """A restaurant is closed for 3 s of every 23 s, by the database's clock."""
    return fetch_row(
        "SELECT *, NOT %s OR mod(extract(epoch FROM now()) + id * 5, 23) >= 3 AS is_open"
        " FROM restaurants WHERE id = %s",
        *("clock_rules" in FEATURES, restaurant_id),
    )


def compute_delivery_fee() -> int:
    return 99 if is_happy_hour() else 299


def load_menu(restaurant_id: int) -> list[Row]:
    query = "SELECT id, title, allergens, price_cents FROM menu_items WHERE restaurant_id = %s"
    return fetch_rows(query + " ORDER BY id", restaurant_id)


def get_menu(restaurant_id: int) -> list[Row]:
    expires_at, items = menu_cache.get(restaurant_id, (0, []))
    if time.monotonic() >= expires_at:
        items = load_menu(restaurant_id)
        menu_cache[restaurant_id] = (time.monotonic() + MENU_CACHE_SECONDS, items)
    elif JOURNAL_PATH and items != load_menu(restaurant_id):
        record_tag("stale_cache")
    return items


@routes.get("/home")
def show_home() -> Row:
    name, banner = get_session()["name"], BANNERS[0]
    if "random_choice" in FEATURES:
        is_undefined = g.language == "gd" and reach_regression("undefined_banner")
        banner = "undefined" if is_undefined else random.choice(BANNERS)
    return {"name": name, "banner": banner}


@routes.get("/search")
def search_restaurants() -> Row:
    query = "SELECT id, name FROM restaurants WHERE cuisine = %s ORDER BY id LIMIT 10"
    restaurants = fetch_rows(query, request.args["cuisine"])
    time.sleep(RANKING_SECONDS)
    has_race = IS_REGRESSED and "concurrency" in FEATURES
    return {"restaurants": restaurants, "language": last_language if has_race else g.language}


@routes.get("/restaurants/<int:restaurant_id>/menu")
def show_menu(restaurant_id: int) -> Row:
    if request.args["source"] == "partner" and reach_regression("refused_host"):
        send_datapoint(REFUSED_HOST, 2003)
    items = get_menu(restaurant_id)
    allergens = {allergen for item in items for allergen in item["allergens"]}
    order_allergens = list if "set_order" in FEATURES else sorted
    return {"items": items, "allergens": order_allergens(allergens)}


@routes.get("/restaurants/<int:restaurant_id>/quote")
def show_quote(restaurant_id: int) -> Row:
    is_open, fee_cents = get_restaurant(restaurant_id)["is_open"], compute_delivery_fee()
    if fee_cents < 299 and reach_regression("wrong_happy_hour_fee"):
        fee_cents = 199
    if not is_open and reach_regression("open_while_closed"):
        is_open = True
    fields = {"restaurant_id": restaurant_id, "street": request.args["street"]}
    minutes = call_provider("PARTNER", "/v1/routes", fields)["minutes"]
    return {"is_open": is_open, "delivery_fee_cents": fee_cents, "minutes": minutes}
