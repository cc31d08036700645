"""Customers of the kiosk. Each knows its own cart, and so which regressions change its requests."""

import asyncio
import random
import uuid
from importlib import import_module

import grpc
from scoring import RequestTruth, Truth

CATEGORIES = ["bakery", "drinks", "fruit", "snacks"]
PRODUCT_COUNT = 40
REQUESTS_PER_SESSION = 9
MAX_THINK_SECONDS = 0.3
EMAIL_NAME = "isobel.strachan"
# Each regression's pattern over `CHANNEL FIELD`.
REGRESSIONS = {
    "wrong_streamed_price": r"response body\[\]\.price_cents",
    "wrong_cart_total": r"response body\.total_cents",
    "wrong_error_code": r"response status",
    "wrong_cached_value": r"writes carts write viewed:\S+ value",
    "wrong_expiry": r"writes carts write cart:\S+ ttl_ms",
    "cart_not_deleted": r"writes carts write cart:\S+",
    "wrong_protobuf_event": r"writes bus produce views value\.f4",
    "wrong_json_event": r"writes bus produce orders value\.total_cents",
    "wrong_topic": r"writes bus produce orders\.express",
    "missing_event": r"writes bus produce orders",
}
READING_METHODS = {"ListProducts", "GetCart", "GetOrder"}


def format_customer(index: int) -> str:
    return f"shopper{index + 100_000}"


def get_saved_cart(index: int) -> dict[int, int]:
    """Return the quantities that customer `index` has in Redis before the snapshot."""
    return {index % PRODUCT_COUNT + 1: 2} if index % 3 == 0 else {}


class Session:
    def __init__(self, stubs, truth: Truth, seed: int, index: int) -> None:
        self.stubs, self.truth, self.index = stubs, truth, index
        self.random, self.customer = random.Random(f"{seed}/{index}"), format_customer(index)

    async def call_method(self, name, request, **regressions):
        """`regressions` says of each regression of the method whether it changes this request."""
        await asyncio.sleep(self.random.uniform(0, MAX_THINK_SECONDS))
        request_id, names = (
            str(uuid.uuid4()),
            [key for key, applies in regressions.items() if applies],
        )
        self.truth[request_id] = RequestTruth(name, name not in READING_METHODS, names)
        metadata = [("x-request-id", request_id), ("x-customer", self.customer)]
        call = getattr(self.random.choice(self.stubs), name)(request, metadata=metadata)
        return [item async for item in call] if name == "ListProducts" else await call

    async def fill_cart(self, messages) -> None:
        category, cart = self.random.choice(CATEGORIES), get_saved_cart(self.index)
        query = messages.ProductQuery(category=category)
        await self.call_method("ListProducts", query, wrong_streamed_price=category == "fruit")
        for _ in range(self.random.randint(1, 4)):
            product_id, quantity = self.random.randint(1, PRODUCT_COUNT), self.random.randint(1, 5)
            item = messages.CartItem(customer=self.customer, product_id=product_id)
            category = CATEGORIES[product_id % len(CATEGORIES)]
            await self.call_method(
                *("ViewProduct", item),
                wrong_cached_value=category == "snacks",
                wrong_protobuf_event=category == "drinks",
            )
            item.quantity = cart[product_id] = quantity
            await self.call_method("AddItem", item, wrong_expiry=quantity == 5)
        query = messages.CartQuery(customer=self.customer)
        await self.call_method("GetCart", query, wrong_cart_total=len(cart) >= 4)

    async def place_order(self, messages) -> None:
        shipping = self.random.choice(["standard", "standard", "express", "pickup"])
        tip_cents = self.random.choice([0, 0, 150])
        email = f"{EMAIL_NAME}{self.index}@example.test"
        checkout = messages.Checkout(
            customer=self.customer, email=email, tip_cents=tip_cents, shipping=shipping
        )
        order = await self.call_method(
            *("PlaceOrder", checkout),
            cart_not_deleted=shipping == "pickup",
            wrong_topic=shipping == "express",
            wrong_json_event=tip_cents > 0 and shipping != "express",
        )
        query = messages.OrderQuery(order_id=order.order_id)
        if self.random.random() < 0.4:
            query.reason = self.random.choice(["late", "mistake"])
            await self.call_method("CancelOrder", query, missing_event=query.reason == "late")
        await self.call_method("GetOrder", query)

    async def send_requests(self) -> None:
        messages = import_module("kiosk_pb2")
        await self.fill_cart(messages)
        if self.random.random() < 0.7:
            await self.place_order(messages)
            return
        try:
            await self.call_method("GetOrder", messages.OrderQuery(), wrong_error_code=True)
        except grpc.RpcError as error:
            if error.code() != grpc.StatusCode.NOT_FOUND:
                raise


async def send_traffic(urls: list[str], seed: int, session_count: int, session_rate: int) -> Truth:
    """The generated modules must be on `sys.path`."""
    options, truth = [("grpc.enable_http_proxy", 0), ("grpc.enable_retries", 0)], {}
    channels = [grpc.aio.insecure_channel(url.removeprefix("http://"), options) for url in urls]
    stubs = [import_module("kiosk_pb2_grpc").KioskStub(channel) for channel in channels]
    async with asyncio.TaskGroup() as tasks:
        for index in range(session_count):
            tasks.create_task(Session(stubs, truth, seed, index).send_requests())
            await asyncio.sleep(1 / session_rate)
    for channel in channels:
        await channel.close()
    return truth
