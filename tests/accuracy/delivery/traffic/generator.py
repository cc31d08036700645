"""Starts every actor, with open-loop arrivals of customers."""

import asyncio
import itertools
import time
from collections.abc import Set
from dataclasses import dataclass

import aiohttp
from aiohttp import web

from delivery.dataset import Marketplace
from delivery.traffic.client import Traffic
from delivery.traffic.customer import Visit
from delivery.traffic.providers import Providers
from delivery.traffic.staff import run_courier, run_kitchen
from delivery.traffic.writers import WRITERS, run_writer

# The mean, with the webhooks and the staff's requests.
REQUESTS_PER_VISIT = 28
# The time for the last background tasks and outbox events to reach the providers.
DRAIN_SECONDS = 1


@dataclass(frozen=True)
class Generator:
    """Customers arrive until both `seconds` and `request_count` are reached."""

    marketplace: Marketplace
    features: Set[str]
    database_url: str
    provider_port: int
    seed: int
    request_rate: float
    seconds: float
    request_count: int

    async def run_customers(self, traffic: Traffic) -> None:
        rng = traffic.create_rng("arrivals")
        started_at, offset = time.monotonic(), 0.0
        async with asyncio.TaskGroup() as visits:
            for index in itertools.count():
                visits.create_task(Visit(traffic, index).run_visit())
                offset += rng.expovariate(self.request_rate / REQUESTS_PER_VISIT)
                if offset >= self.seconds and len(traffic.routes) >= self.request_count:
                    break
                await asyncio.sleep(started_at + offset - time.monotonic())
            traffic.is_closing = True
        traffic.is_finished = True

    def start_actors(self, traffic: Traffic) -> None:
        traffic.start_task(self.run_customers(traffic))
        if "staff" in self.features:
            for restaurant_id in self.marketplace.restaurant_ids:
                traffic.start_task(run_kitchen(traffic, restaurant_id))
            for courier_id in self.marketplace.courier_ids:
                traffic.start_task(run_courier(traffic, courier_id))
        if "direct_writers" in self.features:
            for writer in WRITERS:
                traffic.start_task(run_writer(traffic, self.database_url, writer))

    async def send_traffic(self, gateway_urls: list[str]) -> dict[str, str]:
        """Return the route of each request that was sent, by its `x-request-id`."""
        connector, cookie_jar = aiohttp.TCPConnector(limit=0), aiohttp.DummyCookieJar()
        async with aiohttp.ClientSession(connector=connector, cookie_jar=cookie_jar) as http:
            tasks = asyncio.TaskGroup()
            traffic = Traffic(gateway_urls, self.marketplace, self.features, self.seed, http, tasks)
            server = web.AppRunner(Providers(traffic).application, access_log=None)
            await server.setup()
            try:
                await web.TCPSite(server, "127.0.0.1", self.provider_port).start()
                async with tasks:
                    self.start_actors(traffic)
                await asyncio.sleep(DRAIN_SECONDS)
            finally:
                await server.cleanup()
        return traffic.routes
