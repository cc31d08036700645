"""A customer's visit."""

import asyncio
import uuid
from typing import Any

from delivery import dataset
from delivery.traffic.client import Client, Traffic

NOTES = [None, None, "No coriander please", "Ring twice, Isobel is asleep"]


class Visit(Client):
    """One session. Frequent customers have several, some of them at the same time."""

    def __init__(self, traffic: Traffic, index: int) -> None:
        super().__init__(traffic, f"visit {index}")
        # A remembered cookie is used by one visit only.
        self.is_remembered = index < dataset.CUSTOMER_COUNT and self.has_chance(0.25)
        customer_id = index + 1 if self.is_remembered else self.draw_skewed(dataset.CUSTOMER_COUNT)
        self.customer = dataset.Person(customer_id)
        self.is_logged_in = self.is_remembered

    def has_chance(self, probability: float) -> bool:
        return self.rng.random() < probability

    def draw_skewed(self, maximum: int) -> int:
        """Return an integer from 1 to `maximum`, with a log-uniform distribution."""
        return int((maximum + 1) ** self.rng.random())

    async def browse_restaurant(self) -> int:
        restaurant_id = self.draw_skewed(self.traffic.marketplace.restaurant_count)
        cuisine = dataset.CUISINES[restaurant_id % 3]
        await self.send_request("GET /search", params={"cuisine": cuisine})
        await self.wait_between(0, 0.2)
        query = {"source": "partner" if self.has_chance(0.1) else "search"}
        await self.send_request(
            "GET /restaurants/{restaurant_id}/menu", restaurant_id, params=query
        )
        query = {"street": self.customer.streets[0]}
        route = "GET /restaurants/{restaurant_id}/quote"
        await self.send_request(route, restaurant_id, params=query)
        return restaurant_id

    async def fill_cart(self, restaurant_id: int) -> str:
        cart = await self.send_request("POST /carts", json={"restaurant_id": restaurant_id})
        special_id, *item_ids = dataset.get_item_ids(restaurant_id)
        quantities = {
            item_id: self.rng.choices([1, 2, 5, 7], [60, 27, 6, 7])[0]
            for item_id in self.rng.sample(item_ids, self.rng.randint(1, 3))
        }
        if self.has_chance(0.25):
            quantities[special_id] = self.rng.randint(1, 2)
        for item_id, quantity in quantities.items():
            await self.wait_between(0, 0.15)
            body = {"menu_item_id": item_id, "quantity": quantity, "note": self.rng.choice(NOTES)}
            line = await self.send_request("POST /carts/{cart_id}/lines", cart["id"], json=body)
        if len(quantities) > 1 and self.has_chance(0.3):
            await self.send_request("DELETE /selections/{selection}", line["id"])
        return str(cart["id"])

    async def check_out(self, cart_id: str) -> Any:
        """Return the order, or None if it was refused."""
        query = {"view": "map" if self.has_chance(0.15) else "list"}
        addresses = (await self.send_request("GET /account/addresses", params=query))["addresses"]
        body = {
            "address_id": self.rng.choice(addresses)["id"],
            "dropoff": self.rng.choices(["door", "reception", "lobby"], [76, 12, 12])[0],
            "payment_method": self.rng.choices(["card", "wallet", "expired"], [80, 16, 4])[0],
        }
        headers = {"idempotency-key": str(uuid.UUID(int=self.rng.getrandbits(128), version=4))}

        async def submit_order(delay_seconds: float) -> Any:
            await asyncio.sleep(delay_seconds)
            route = "POST /carts/{cart_id}/checkout"
            return await self.send_request(route, cart_id, {402, 409}, json=body, headers=headers)

        delays = [0.0]
        if self.has_chance(0.15) and "double_submit" in self.traffic.features:
            # The first request waits for the payment provider for at least 60 ms.
            delays.append(self.rng.uniform(0, 0.04))
        orders = await asyncio.gather(*map(submit_order, delays))
        if accepted_order := next(filter(None, orders), None):
            self.traffic.handover_pins[accepted_order["id"]] = accepted_order["handover_pin"]
        if not all(orders):
            return None
        # The client retries as if it had lost the response.
        return await submit_order(0.1) if self.has_chance(0.05) else orders[0]

    async def share_order(self, order_id: str) -> None:
        body = {"channel": self.rng.choice(["message", "email", "clipboard"])}
        share = await self.send_request("POST /orders/{order_id}/shares", order_id, json=body)
        await self.wait_between(0, 0.3)
        # The regressed candidate's token is not unique, so its own reader has no defined truth.
        is_own_read = self.has_chance(0.3) and body["channel"] != "clipboard"
        reader = self if is_own_read else Client(self.traffic, f"recipient {self.rng.random()}")
        await reader.send_request("GET /tracking/{code}", share["share_token"])

    async def send_complaint(self, order_id: str) -> None:
        complaint = await self.send_request("POST /orders/{order_id}/complaints", order_id)
        body = {"content": f"The soup was cold. Regards, {self.customer.name}"}
        await self.send_request("POST /threads/{number}/messages", complaint["id"], json=body)
        await self.wait_between(0.2, 1)
        await self.send_request("GET /threads/{number}", complaint["id"])

    async def follow_order(self, order_id: str) -> None:
        await self.send_request("GET /orders/{order_id}", order_id)
        if self.has_chance(0.2):
            await self.wait_between(0.2, 3)
            await self.send_request("POST /orders/{order_id}/cancel", order_id, {409})
            await self.send_request("GET /orders/{order_id}", order_id)
            return
        if self.has_chance(0.4):
            body = {"amount_cents": self.rng.choice([100, 200, 500])}
            await self.send_request("POST /orders/{order_id}/tips", order_id, json=body)
        if self.has_chance(0.4):
            await self.share_order(order_id)
        for _ in range(4):
            await self.wait_between(0.5, 1.5)
            await self.send_request("GET /orders/{order_id}", order_id)
        if self.has_chance(0.25):
            await self.send_complaint(order_id)
        if self.has_chance(0.6):
            body = {"stars": self.rng.choice([1, 4, 5])}
            await self.send_request("POST /orders/{order_id}/rating", order_id, json=body)

    async def place_order(self) -> None:
        cart_id = await self.fill_cart(await self.browse_restaurant())
        if not self.is_logged_in:
            await self.log_in(self.customer)
            self.is_logged_in = True
        if order := await self.check_out(cart_id):
            await self.follow_order(order["id"])
        # This read can precede or follow the rating's background task.
        await self.wait_between(0, 0.4)
        await self.send_request("GET /account")

    async def run_visit(self) -> None:
        if self.is_remembered:
            self.set_cookie(self.customer.remembered_token)
        else:
            await self.send_request("POST /sessions")
        await self.send_request("GET /home")
        await self.place_order()
        if self.has_chance(0.1) and not self.traffic.is_closing:
            await self.place_order()
        await self.send_request("GET /orders")
        if self.has_chance(0.5):
            await self.send_request("POST /logout")
