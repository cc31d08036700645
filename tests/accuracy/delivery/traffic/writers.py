"""Programs that write to production's database without a request to the service."""

import asyncio
from collections.abc import Callable
from random import Random
from typing import Any, LiteralString

from psycopg import AsyncConnection

from delivery import dataset
from delivery.traffic.client import Traffic

Statement = tuple[LiteralString, list[Any]]
Writer = Callable[[Random, dataset.Marketplace], Statement]


def assign_courier(rng: Random, marketplace: dataset.Marketplace) -> Statement:
    return (
        "UPDATE orders SET courier_id = %s WHERE id = (SELECT id FROM orders"
        " WHERE status = 'accepted' AND courier_id IS NULL LIMIT 1 FOR UPDATE SKIP LOCKED)",
        [rng.choice(marketplace.courier_ids)],
    )


def restock_special(rng: Random, marketplace: dataset.Marketplace) -> Statement:
    item_id = dataset.get_item_ids(rng.choice(marketplace.restaurant_ids))[0]
    return "UPDATE menu_items SET stock = %s WHERE id = %s", [dataset.SPECIAL_STOCK, item_id]


def change_price(rng: Random, marketplace: dataset.Marketplace) -> Statement:
    item_id = rng.choice(dataset.get_item_ids(rng.choice(marketplace.restaurant_ids)))
    return "UPDATE menu_items SET price_cents = %s WHERE id = %s", [rng.randint(450, 1350), item_id]


def grant_credit(rng: Random, _marketplace: dataset.Marketplace) -> Statement:
    """Give credit to one of the most frequent customers."""
    return "UPDATE users SET credit_cents = credit_cents + 200 WHERE id = %s", [rng.randint(1, 10)]


def resolve_complaints(_rng: Random, _marketplace: dataset.Marketplace) -> Statement:
    return (
        "WITH resolved AS (UPDATE complaints SET status = 'resolved' WHERE status = 'open'"
        " RETURNING id, customer_id) INSERT INTO messages (complaint_id, author, content)"
        " SELECT resolved.id, 'support', 'We are sorry, ' || name FROM resolved"
        " JOIN users ON users.id = customer_id",
        [],
    )


# Each writer's mean interval in seconds.
WRITERS: dict[Writer, float] = {
    assign_courier: 0.5,
    restock_special: 1.5,
    change_price: 5,
    grant_credit: 1,
    resolve_complaints: 0.7,
}


async def run_writer(traffic: Traffic, database_url: str, writer: Writer) -> None:
    rng = traffic.create_rng(writer.__name__)
    async with await AsyncConnection.connect(database_url, autocommit=True) as connection:
        while not traffic.is_finished:
            await connection.execute(*writer(rng, traffic.marketplace))
            await asyncio.sleep(WRITERS[writer] * rng.uniform(0.5, 1.5))
