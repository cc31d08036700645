"""Anonymous visitors, resellers that order through the API, and door scanners."""

import math
import queue
import random
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from support import Client, Traffic

REGRESSIONS = {
    "wrong_availability": r"response body\.available_number",
    "forced_checkin": r"rows pretixbase_checkin\.force_sent",
    "wrong_event_in_webhook": r"calls POST \S+/hooks/orders body\.event",
    "webhook_logged_as_failed": r"rows pretixapi_webhookcall\.success",
}
HOST = "tickets.test"
EVENT_PATH = "/api/v1/organizers/riverside/events/spring"
PREMIUM_ITEM_ID = 3
CONCURRENCY = 4
SCANNER_COUNT = CONCURRENCY
ORDERS_PER_RESELLER = 6
MIN_REQUESTS_PER_ORDER = 7
FAMILY_NAME, STREET, CITY, PHONE_PREFIX = "Okonkwo", "Larkspurweg", "Heidelberg", "+4915123"


def count_resellers(request_count: int) -> int:
    return math.ceil(request_count / MIN_REQUESTS_PER_ORDER / ORDERS_PER_RESELLER)


def call_api(client: Client, name: str, method: str, path: str, **options: Any) -> Any:
    has_effects = method != "GET"
    return client.send_request(name, method, path, has_effects=has_effects, **options).json()


def build_order(generator: random.Random) -> dict[str, Any]:
    syllables = (generator.choice("bdfgklmnprstvz") + generator.choice("aeiou") for _ in range(4))
    given_name = "".join(syllables).title()
    name = f"{given_name} {FAMILY_NAME}"
    return {
        "email": f"{given_name}.{FAMILY_NAME}@example.org".lower(),
        "phone": f"{PHONE_PREFIX}{generator.randrange(10**6):06}",
        "locale": "en",
        "sales_channel": "web",
        "payment_provider": "manual",
        "send_email": generator.random() < 0.3,
        "invoice_address": {
            "name_parts": {"_scheme": "full", "full_name": name},
            "street": f"{STREET} {generator.randint(1, 99)}",
            "zipcode": "69115",
            "city": CITY,
            "country": "DE",
        },
        "positions": [
            {"item": generator.randint(1, 3), "attendee_name": name}
            for _ in range(generator.choice((1, 1, 2, 3)))
        ],
    }


class BoxOffice:
    """The first `SCANNER_COUNT` of `tokens` are the scanners', and each other is a reseller's."""

    def __init__(self, traffic: Traffic, tokens: list[str], seed: int) -> None:
        self.traffic, self.tokens, self.seed = traffic, tokens, seed
        self.paid_tickets: queue.SimpleQueue[Any] = queue.SimpleQueue()
        self.idle_scanners: queue.SimpleQueue[Client] = queue.SimpleQueue()
        for token in tokens[:SCANNER_COUNT]:
            self.idle_scanners.put(self.create_client("scanner", token))

    def create_client(self, actor: str, token: str) -> Client:
        return Client(self.traffic, actor, {"host": HOST, "authorization": f"Token {token}"})

    def visit_shop(self, generator: random.Random) -> None:
        visitor = Client(self.traffic, "visitor", {"host": HOST})
        if generator.random() < 0.4:
            visitor.send_request("shop", "GET", "/riverside/spring/", has_effects=False)
        call_api(visitor, "widget", "GET", "/riverside/spring/widget/product_list")

    def sell_tickets(self, reseller: Client, generator: random.Random) -> None:
        call_api(reseller, "items", "GET", f"{EVENT_PATH}/items/")
        call_api(reseller, "availability", "GET", f"{EVENT_PATH}/quotas/1/availability/")
        reseller.expect_regression("wrong_availability")
        order = call_api(
            reseller, "create", "POST", f"{EVENT_PATH}/orders/", json=build_order(generator)
        )
        path = f"{EVENT_PATH}/orders/{order['code']}/"
        call_api(reseller, "read", "GET", path)
        if generator.random() < 0.3:
            change = {"comment": "The customer asked for an aisle seat", "checkin_attention": True}
            call_api(reseller, "edit", "PATCH", path, json=change)
        if generator.random() < 0.7:
            call_api(reseller, "pay", "POST", f"{path}mark_paid/", json={"send_email": False})
            reseller.expect_regression("wrong_event_in_webhook")
            self.paid_tickets.put(order["positions"][0])
        else:
            call_api(
                reseller, "cancel", "POST", f"{path}mark_canceled/", json={"send_email": False}
            )
            reseller.expect_regression("webhook_logged_as_failed")
        if generator.random() < 0.4:
            query = {"email": order["email"]}
            call_api(reseller, "search", "GET", f"{EVENT_PATH}/orders/", params=query)

    def scan_ticket(self) -> None:
        """Check in the oldest paid ticket, which is usually another reseller's."""
        if self.paid_tickets.qsize() < CONCURRENCY:
            return
        scanner, ticket = self.idle_scanners.get(), self.paid_tickets.get()
        path = "/api/v1/organizers/riverside/checkinrpc/redeem/"
        call_api(scanner, "redeem", "POST", path, json={"secret": ticket["secret"], "lists": [1]})
        if ticket["item"] == PREMIUM_ITEM_ID:
            scanner.expect_regression("forced_checkin")
        self.idle_scanners.put(scanner)

    def run_reseller(self, index: int) -> None:
        reseller = self.create_client("reseller", self.tokens[index])
        generator = random.Random(f"{self.seed}/{index}")
        for _ in range(ORDERS_PER_RESELLER):
            self.visit_shop(generator)
            self.sell_tickets(reseller, generator)
            self.scan_ticket()

    def send_traffic(self) -> None:
        with ThreadPoolExecutor(CONCURRENCY) as executor:
            list(executor.map(self.run_reseller, range(SCANNER_COUNT, len(self.tokens))))
