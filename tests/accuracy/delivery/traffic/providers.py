"""Fakes of the providers. The payment provider also sends webhooks."""

import asyncio
import json
import secrets
import time
from typing import Any

from aiohttp import web

from delivery.signing import sign_webhook
from delivery.traffic.client import Client, Traffic

WEBHOOK_SECRET = "an invented secret of the payment provider"


def generate_id(prefix: str) -> str:
    return f"{prefix}_{secrets.token_hex(12)}"


class Providers:
    """One HTTP application with the routes of every provider."""

    def __init__(self, traffic: Traffic) -> None:
        self.traffic, self.client = traffic, Client(traffic, "providers")
        self.application = web.Application()
        self.application.router.add_post("/v1/payments", self.create_payment)
        self.application.router.add_post("/v1/routes", self.estimate_route)
        self.application.router.add_post("/v1/{collection}", self.create_object)

    async def create_object(self, request: web.Request) -> web.Response:
        await request.read()
        await self.client.wait_between(0.002, 0.02)
        return web.json_response({"id": generate_id(request.match_info["collection"][:3])})

    async def estimate_route(self, request: web.Request) -> web.Response:
        await request.read()
        return web.json_response({"minutes": self.client.rng.randint(8, 45)})

    async def create_payment(self, request: web.Request) -> web.Response:
        payment = await request.json() | {"id": generate_id("pay")}
        await self.client.wait_between(0.06, 0.12)
        if payment["method"] == "expired":
            return web.json_response({"id": payment["id"], "status": "declined"}, status=402)
        if "webhooks" in self.traffic.features:
            self.traffic.start_task(self.deliver_webhook(payment))
        return web.json_response({"id": payment["id"], "status": "processing"})

    async def deliver_webhook(self, payment: dict[str, Any]) -> None:
        """Deliver at least once. The first delivery can overtake the end of the checkout."""
        body = json.dumps({"id": generate_id("evt"), "payment": payment}).encode()
        signing_secrets = [WEBHOOK_SECRET] * (2 if self.client.rng.random() < 0.1 else 1)
        if "signatures" in self.traffic.features and self.client.rng.random() < 0.1:
            signing_secrets.insert(0, "a retired secret")
        for secret in signing_secrets:
            await asyncio.sleep(self.client.rng.uniform(0, 0.3))
            headers = {"content-type": "application/json"}
            if "signatures" in self.traffic.features:
                headers["stripe-signature"] = sign_webhook(secret, int(time.time()), body)
            statuses = () if secret == WEBHOOK_SECRET else (400,)
            route = "POST /webhooks/payments"
            await self.client.send_request(route, "", statuses, data=body, headers=headers)
