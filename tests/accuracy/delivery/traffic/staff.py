"""Kitchens and couriers. Each has one long session, in which requests can overlap."""

from delivery.dataset import Person, get_operator
from delivery.traffic.client import Client, Traffic


async def start_shift(traffic: Traffic, person: Person) -> Client:
    client = Client(traffic, f"staff {person.id}")
    await client.wait_between(0, 1)
    await client.send_request("POST /sessions")
    await client.log_in(person)
    return client


async def run_kitchen(traffic: Traffic, restaurant_id: int) -> None:
    client = await start_shift(traffic, get_operator(restaurant_id))

    async def finish_order(order_id: str) -> None:
        await client.wait_between(0.5, 1.5)
        await client.send_request("POST /kitchen/orders/{order_id}/ready", order_id, {409})

    while not traffic.is_finished:
        for order in (await client.send_request("GET /kitchen/orders"))["orders"]:
            route = "POST /kitchen/orders/{order_id}/accept"
            if order["status"] == "paid" and await client.send_request(route, order["id"], {409}):
                traffic.start_task(finish_order(order["id"]))
        if client.rng.random() < 0.2:
            await client.send_request("GET /kitchen/stock")
        await client.wait_between(0.5, 1.5)


async def run_courier(traffic: Traffic, courier_id: int) -> None:
    client = await start_shift(traffic, Person(courier_id))

    async def deliver_order(order_id: str) -> None:
        await client.wait_between(0.8, 1.6)
        while order_id not in traffic.handover_pins:
            await client.wait_between(0.1, 0.2)
        body = {"handover_pin": traffic.handover_pins.pop(order_id)}
        await client.send_request("POST /courier/jobs/{job}/handover", order_id, json=body)

    while not traffic.is_finished:
        for job in (await client.send_request("GET /courier/jobs"))["jobs"][:3]:
            # Another courier can take the job in this interval.
            await client.wait_between(0, 0.05)
            if await client.send_request("POST /courier/jobs/{job}/pickup", job["id"], {409}):
                traffic.start_task(deliver_order(job["id"]))
        await client.wait_between(0.5, 1.5)
