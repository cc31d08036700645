"""Seeded sessions, and the ground truth for each of their requests.

The truth follows from what the generator asks for. It never reads shadowtee's or v2's output.
"""

import asyncio
import random
import re
import time
from dataclasses import dataclass, field
from typing import Any

import aiohttp
import jwt
from scoring import RequestTruth, Truth

from pantry import dataset

# An order has at most one of these, so that no regression is credited for another's mismatch:
# its share of orders, and the checkout fields that trigger it.
ORDER_VARIANTS: dict[str, tuple[float, dict[str, Any]]] = {
    "wrong_total": (0.03, {"coupon_code": "SPRING"}),
    "wrong_time_zone": (0.02, {"slot": "night"}),
    "missing_field": (0.03, {"slot": "weekend"}),
    "wrong_xml_attribute": (0.05, {"packing": "chilled"}),
    "second_charge": (0.02, {"tip_cents": 1000}),
    "retry_with_new_key": (0.01, {"slot": "express", "payment_method": "pm_card_flaky"}),
    "missing_message": (0.02, {"packing": "gift"}),
    "wrong_message": (0.002, {"slot": "dawn"}),
    "wrong_json_column": (0.02, {"packing": "paper"}),
    "duplicate_row": (0.002, {"packing": "crate"}),
    "wrong_counter": (0.02, {}),
    "crash": (0.003, {}),
    "declined": (0.04, {"payment_method": "pm_card_declined"}),
    "retried": (0.02, {"payment_method": "pm_card_flaky"}),
}
# The variants that are visible wherever the order is described.
VISIBLE_VARIANTS = {"wrong_total", "wrong_time_zone"}
HIDDEN_AT_CHECKOUT = {"missing_field", "wrong_xml_attribute", "declined", "retried", "plain"}
# The `CHANNEL FIELD` that a mismatch must name.
REGRESSIONS = {
    "wrong_total": r"response body.*total.*|calls POST \S+/v1/refunds body\.amount",
    "wrong_time_zone": r"response body.*deliver_at|response body\[\]\.p",
    "missing_field": r"response body\.address",
    "wrong_xml_attribute": r"response body\.invoice\.total\.@currency",
    "second_charge": r"calls POST \S+/v1/payment_intents",
    "retry_with_new_key": r"calls POST \S+/v1/payment_intents( headers\.idempotency-key)?",
    "missing_message": r"calls POST \S+/Messages\.json",
    "wrong_message": r"calls POST \S+/Messages\.json body\.Body",
    "wrong_json_column": r"rows audit_events\.details\.packing\.bags",
    "duplicate_row": r"rows audit_events insert",
    "wrong_counter": r"rows products\.sold_count",
    "crash": r"response status",
    "plaintext_password": r"rows customers\.password_hash",
    "undeclared_host": r"calls .*referrals\.vendor\.test.*",
    "readable_cookie": r"response cookies\.sid\.httponly",
    "price_as_string": r"response body\.products\[\]\.price_cents",
    "swapped_in_large_body": r"response body\.products\b.*",
    "public_cache": r"response headers\.cache-control",
    "wrong_status": r"response status",
    "wrong_refund": r"calls POST \S+/v1/refunds body\.amount",
    "missing_row": r"rows audit_events insert",
}
# The mean, with the hot sessions.
REQUESTS_PER_SESSION = 16
HOT_SESSION_COUNT = 3


@dataclass
class Traffic:
    """What every session shares."""

    gateway_urls: list[str]
    provider_url: str
    jwt_secret: str
    seed: int
    truth: Truth = field(default_factory=dict)


class Visit:
    """One customer's session. No customer has two, since sessions share no overlay."""

    def __init__(self, traffic: Traffic, client: aiohttp.ClientSession, index: int) -> None:
        self.traffic, self.client, self.index = traffic, client, index
        self.rng = random.Random(f"{traffic.seed} {index}")
        self.request_count = 0
        self.headers: dict[str, str] = {}
        self.order_variants: list[str] = []

    async def send(self, line: str, status: int, regressions: set[str], **options: Any) -> Any:
        """Send `METHOD target`, require `status`, and return the JSON body, if any."""
        self.request_count += 1
        request_id = f"p{self.traffic.seed}-{self.index}-{self.request_count}"
        method, target = line.split()
        route = re.sub(r"(?<=/t/).+|(?<=/)[0-9a-f-]+(?=/|$)", "{}", line.partition("?")[0])
        self.traffic.truth[request_id] = RequestTruth(route, method != "GET", sorted(regressions))
        url = self.rng.choice(self.traffic.gateway_urls) + target
        headers = self.headers | options.pop("headers", {}) | {"x-request-id": request_id}
        await asyncio.sleep(self.rng.uniform(0, 0.03))
        sent_at = time.monotonic()
        async with self.client.request(method, url, headers=headers, **options) as response:
            text = await response.text()
            if response.status != status:
                answer = f"{response.status} after {time.monotonic() - sent_at:.1f} s"
                raise RuntimeError(f"{line} answered {answer}, not {status}: {text}")
            if "sid" in response.cookies:
                self.headers["cookie"] = f"theme=dark; sid={response.cookies['sid'].value}"
            return await response.json() if response.content_type == "application/json" else None

    def choose(self, shares: dict[str, float], default: str) -> str:
        return self.rng.choices([*shares, default], [*shares.values(), 1 - sum(shares.values())])[0]

    async def sign_up(self) -> Any:
        person = dataset.build_person(100_000 * self.traffic.seed + self.index)
        source = self.choose({"kiosk": 0.05, "referral": 0.05}, "web")
        regressions = {"kiosk": {"plaintext_password"}, "referral": {"undeclared_host"}}
        body = person | {"source": source}
        login = await self.send("POST /signup", 201, regressions.get(source, set()), json=body)
        async with self.client.get(f"{self.traffic.provider_url}/inbox/{person['phone']}") as inbox:
            code = re.search(r"\d{6}", await inbox.text())[0]
        await self.send("POST /verify", 200, set(), data={"otp": code})
        return login

    async def log_in(self) -> Any:
        person, remember = dataset.build_person(self.index), self.rng.random() < 0.05
        body = {"email": person["email"], "password": person["password"], "remember": remember}
        return await self.send(
            "POST /login", 200, {"readable_cookie"} if remember else set(), json=body
        )

    async def browse(self) -> None:
        category = self.choose({"larder": 0.02, "frozen": 0.02, "bakery": 0.4}, "dairy")
        sort = self.rng.choice(["price", "id"])
        regressions = {"price_as_string"} if category == "frozen" else set()
        if (category, sort) == ("larder", "price"):
            regressions = {"swapped_in_large_body"}
        await self.send(f"GET /products?category={category}&sort={sort}", 200, regressions)

    async def fill_basket(self, variant: str) -> str:
        basket_id = (await self.send("POST /baskets", 201, set()))["id"]
        # Popular products are far more frequent, and one basket in a hundred is large.
        draw_count = 400 if self.rng.random() < 0.01 else self.rng.randint(2, 5)
        product_ids = {int(dataset.PRODUCT_COUNT ** self.rng.random()) for _ in range(draw_count)}
        items = [
            {"product_id": id, "quantity": self.rng.randint(1, 4)} for id in sorted(product_ids)
        ]
        items[0]["quantity"] = {"wrong_counter": 7, "crash": 13}.get(variant, 2)
        line = f"PUT /baskets/{basket_id}/items"
        basket = await self.send(line, 200, {variant} & {"crash"}, json={"items": items})
        if len(items) > 1 and variant != "crash" and self.rng.random() < 0.3:
            item_id = basket["items"][-1]["id"]
            await self.send(f"DELETE /baskets/{basket_id}/items/{item_id}", 204, set())
        return basket_id

    async def place_order(self, access_token: str) -> None:
        variant = self.choose({name: share for name, (share, _) in ORDER_VARIANTS.items()}, "plain")
        basket_id = await self.fill_basket(variant)
        if variant == "crash":
            return
        fields = {
            "payment_method": "pm_card_visa",
            "address": f"{self.index % 200 + 1} Harbour Road, North Berwick",
            "coupon_code": None,
            "slot": self.rng.choice(["morning", "evening"]),
            "packing": "standard",
            "tip_cents": self.rng.choice([0, 100, 250]),
        } | ORDER_VARIANTS.get(variant, (0, {}))[1]
        claims = {"device": f"phone-{self.index}", "exp": int(time.time()) + 8}
        headers = {
            "authorization": f"Bearer {access_token}",
            "x-device-token": jwt.encode(claims, self.traffic.jwt_secret),
        }
        status = 402 if variant == "declined" else 201
        line, regressions = f"POST /baskets/{basket_id}/checkout", {variant} - HIDDEN_AT_CHECKOUT
        order = await self.send(line, status, regressions, json=fields, headers=headers)
        self.order_variants.append(variant)
        if variant == "declined":
            line = f"POST /orders/{order['order_id']}/cancel"
            await self.send(line, 409, {"wrong_status"}, json={"reason": "other"})
        else:
            await self.follow_order(order, variant)

    async def follow_order(self, order: dict[str, Any], variant: str) -> None:
        path, variants = f"/orders/{order['id']}", {variant}
        await self.send(f"GET {path}", 200, variants & (VISIBLE_VARIANTS | {"missing_field"}))
        if self.rng.random() < 0.5:
            regressions = variants & {"wrong_total", "wrong_xml_attribute"}
            await self.send(f"GET {path}/invoice", 200, regressions)
        if self.rng.random() < 0.3:
            tracking_path = order["tracking_url"].removeprefix("https://pantry.test")
            await self.send(f"GET {tracking_path}", 200, variants & {"wrong_time_zone"})
        if self.rng.random() < 0.2:
            reason = self.choose({"late": 0.1, "duplicate": 0.1}, "other")
            regressions = {"late": {"wrong_refund"}, "duplicate": {"missing_row"}}.get(
                reason, set()
            )
            regressions |= variants & {"wrong_total"}
            await self.send(f"POST {path}/cancel", 200, regressions, json={"reason": reason})
        if self.rng.random() < 0.4:
            limit = 1 if self.rng.random() < 0.05 else 5
            regressions = set(self.order_variants[-limit:]) & VISIBLE_VARIANTS
            regressions |= {"public_cache"} if limit == 1 else set()
            await self.send(f"GET /orders?limit={limit}", 200, regressions)

    async def run(self, order_count: int) -> None:
        is_new = self.rng.random() < 0.4 or self.index >= dataset.CUSTOMER_COUNT
        login = await (self.sign_up() if is_new else self.log_in())
        for _ in range(order_count):
            await self.browse()
            await self.place_order(login["access_token"])
        await self.send("POST /logout", 204, set())


async def send_traffic(traffic: Traffic, indexes: range, sessions_per_second: float) -> None:
    """Start a session for each index on schedule. The first few place orders until the end."""
    rng = random.Random(traffic.seed)
    hot_order_count = round(len(indexes) / sessions_per_second * 3)
    connector = aiohttp.TCPConnector(limit=0)
    async with (
        aiohttp.ClientSession(connector=connector, cookie_jar=aiohttp.DummyCookieJar()) as client,
        asyncio.TaskGroup() as tasks,
    ):
        for index in indexes:
            is_hot = index - indexes.start < HOT_SESSION_COUNT
            order_count = hot_order_count if is_hot else rng.choice([1, 1, 2])
            tasks.create_task(Visit(traffic, client, index).run(order_count))
            await asyncio.sleep(rng.expovariate(sessions_per_second))
