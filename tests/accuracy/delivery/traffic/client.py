"""What all actors share, and one actor's HTTP session."""

import asyncio
import random
import re
from collections.abc import Container, Coroutine, Set
from dataclasses import dataclass, field
from typing import Any

import aiohttp

from delivery.dataset import Marketplace, Person

LANGUAGES = ["en", "fr", "gd", "pl", "es"]


@dataclass
class Traffic:
    """The state of one run of the generator."""

    gateway_urls: list[str]
    marketplace: Marketplace
    features: Set[str]
    seed: int
    http: aiohttp.ClientSession
    tasks: asyncio.TaskGroup
    # Each request's route, by its `x-request-id`.
    routes: dict[str, str] = field(default_factory=dict)
    # What each customer tells the courier at the door, by order.
    handover_pins: dict[str, str] = field(default_factory=dict)
    # No further order is started.
    is_closing: bool = False
    # The last customer has left.
    is_finished: bool = False

    def create_rng(self, name: str) -> random.Random:
        return random.Random(f"{self.seed} {name}")

    def start_task(self, coroutine: Coroutine[Any, Any, None]) -> asyncio.Task[None]:
        return self.tasks.create_task(coroutine)


class Client:
    """A device with a cookie jar. Each request goes to a random gateway."""

    def __init__(self, traffic: Traffic, name: str) -> None:
        self.traffic, self.rng = traffic, traffic.create_rng(name)
        self.headers = {"accept-language": self.rng.choice(LANGUAGES)}

    def set_cookie(self, token: str) -> None:
        self.headers["cookie"] = f"consent=essential; sid={token}"

    async def wait_between(self, min_seconds: float, max_seconds: float) -> None:
        await asyncio.sleep(self.rng.uniform(min_seconds, max_seconds))

    async def send_request(
        self, route: str, parameter: object = "", statuses: Container[int] = (), **options: Any
    ) -> Any:
        """Send `route` with `parameter` in its path, and return the body of a 2xx response.

        Return None for a status in `statuses`, and raise RuntimeError for any other.
        """
        request_id = f"d{self.traffic.seed}-{len(self.traffic.routes)}"
        self.traffic.routes[request_id] = route
        method, path = re.sub(r"\{\w+\}", str(parameter), route).split()
        url = self.rng.choice(self.traffic.gateway_urls) + path
        headers = self.headers | options.pop("headers", {}) | {"x-request-id": request_id}
        async with self.traffic.http.request(method, url, headers=headers, **options) as response:
            text = await response.text()
            if response.status in statuses:
                return None
            if not response.ok:
                raise RuntimeError(f"production answered {route} with {response.status}: {text}")
            if "sid" in response.cookies:
                self.set_cookie(response.cookies["sid"].value)
            return await response.json() if text else {}

    async def log_in(self, person: Person) -> None:
        body = {"email": person.email, "password": person.password}
        await self.send_request("POST /login", json=body)
