"""Open-loop sessions of uneven length. Each request takes a random gateway."""

import asyncio
import json
import random
import time
from pathlib import Path

from promises.plan import GATEWAY_PORT, Plan
from promises.planted import CARDS, PHONES
from promises.records import Json, append_record
from promises.shop.service import QUANTITY_REGRESSIONS, TIP_REGRESSIONS

REQUEST_TIMEOUT_SECONDS = 8
PHOTOS_PER_SECOND = 2


class Session:
    def __init__(self, plan: Plan, index: int, record_path: Path) -> None:
        self.plan, self.index, self.record_path = plan, index, record_path
        self.random = random.Random(f"{plan.seed}-{index}")
        self.step = 0
        self.think_seconds = self.random.choice([0, 0.02, 0.3, 1.5])

    async def exchange(self, address: str, head: str, content: str) -> tuple[int, Json]:
        reader, writer = await asyncio.open_connection(address, GATEWAY_PORT)
        try:
            writer.write(f"{head}content-length: {len(content)}\r\n\r\n{content}".encode())
            response_head, _, body = (await reader.read()).partition(b"\r\n\r\n")
            status = int(response_head[9:12])
            return status, json.loads(body) if status == 200 else {}
        finally:
            writer.close()

    async def send_request(self, target: str, body: Json | None, regression: str | None) -> Json:
        """Returns the response body, or {} on a failure. A timeout raises TimeoutError."""
        await asyncio.sleep(self.random.uniform(0, 2 * self.think_seconds))
        if time.time() > self.plan.start_time + self.plan.duration:
            raise TimeoutError
        self.step += 1
        request_id = f"r{self.index}x{self.step}"
        gateway = self.random.choice(self.plan.list_hosts("gateway"))
        content = json.dumps(body) if body else ""
        head = (
            f"{'POST' if body else 'GET'} {target} HTTP/1.1\r\nhost: shop.test\r\n"
            f"x-request-id: {request_id}\r\nx-session: zqplantedsession{self.index}\r\n"
            f"authorization: Bearer zqplantedtoken{self.index}\r\ncookie: device=zqplanted7\r\n"
            "content-type: application/json\r\nconnection: close\r\n"
        )
        start_time, status, error = time.time(), 0, None
        response: Json = {}
        try:
            async with asyncio.timeout(REQUEST_TIMEOUT_SECONDS):
                status, response = await self.exchange(self.plan.hosts[gateway], head, content)
        except (OSError, ValueError) as exception:
            error = type(exception).__name__
        append_record(
            self.record_path,
            **{"id": request_id, "session": self.index, "step": self.step, "gateway": gateway},
            **{"target": target, "request": content, "regression": regression},
            **{"start_time": start_time, "status": status, "response": response, "error": error},
        )
        if error == "TimeoutError":
            # The request may still reach production, so a further one could overlap it.
            raise TimeoutError
        if error:
            await asyncio.sleep(0.5)
        return response

    async def read_history(self) -> None:
        probe = self.random.choice(["yes", "no"])
        await self.send_request(
            f"/history?probe={probe}", None, "probe" if probe == "yes" else None
        )

    def draw_popular_id(self, count: int) -> int:
        return int(count ** self.random.random())

    async def send_requests(self) -> None:
        photo = "yes" if self.random.random() < PHOTOS_PER_SECOND / self.plan.session_rate else "no"
        menu_target = f"/menu/{self.draw_popular_id(200)}?near=zqplantedstreet&photo={photo}"
        await self.send_request(menu_target, None, None)
        cart = await self.send_request("/carts", {"customer_id": self.draw_popular_id(2000)}, None)
        if not cart:
            return
        for _ in range(min(300, int(2 * self.random.paretovariate(1.3)))):
            quantity = self.random.choice([1, 1, 1, 2, 2, 2, 3, 4, 5, *QUANTITY_REGRESSIONS])
            note = f"for Zqplanted{self.random.getrandbits(40):x}"
            item = {"menu_id": self.draw_popular_id(200), "quantity": quantity, "note": note}
            target = f"/carts/{cart['cart_id']}/items"
            await self.send_request(target, item, QUANTITY_REGRESSIONS.get(quantity))
            if self.random.random() < 0.3:
                await self.read_history()
        tip_cents = self.random.choice([*[0, 100, 200] * 15, *TIP_REGRESSIONS])
        order = {
            "tip_cents": tip_cents,
            "card": {"number": self.random.choice(CARDS), "cvc": "737"},
            "phone": self.random.choice(PHONES),
            "delivery": {"street": "Zqplantedstreet", "contacts": ["zqplanted@mail.test"]},
        }
        target = f"/carts/{cart['cart_id']}/checkout"
        await self.send_request(target, order, TIP_REGRESSIONS.get(tip_cents))
        await self.read_history()


async def generate_load(plan: Plan, record_path: Path) -> None:
    arrivals = random.Random(plan.seed)
    tasks: list[asyncio.Task[None]] = []
    arrival_time = plan.start_time
    while arrival_time < plan.start_time + plan.duration:
        await asyncio.sleep(arrival_time - time.time())
        tasks.append(asyncio.create_task(Session(plan, len(tasks), record_path).send_requests()))
        arrival_time += arrivals.expovariate(plan.session_rate)
    for result in await asyncio.gather(*tasks, return_exceptions=True):
        if result is not None and not isinstance(result, TimeoutError):
            raise result
