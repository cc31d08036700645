"""The invented customers and products, which the seed and the traffic share."""

from typing import Any

CUSTOMER_COUNT = 5000
PRODUCT_COUNT = 1500
# `larder` has nine products in ten, so its listing is about 250 KB.
SMALL_CATEGORIES = ["bakery", "dairy", "fruit", "drinks", "frozen"]
GIVEN_NAMES = ["Ada", "Bjørn", "Chiamaka", "Dmitri", "Élodie", "Farah", "Gwen", "Hiro"]
FAMILY_NAMES = ["Okafor", "Lindqvist", "O'Neill", "García", "Nguyen", "Kowalski", "Smith-Jones"]


def build_person(index: int) -> dict[str, Any]:
    return {
        "email": f"shopper{index}@example.test",
        "name": f"{GIVEN_NAMES[index % 8]} {FAMILY_NAMES[index % 7]}",
        "phone": f"+4477{index:08d}",
        "password": f"correct horse {index}",
    }


def build_products() -> list[dict[str, Any]]:
    return [
        {
            "category": SMALL_CATEGORIES[index // 10 % 5] if index % 10 == 0 else "larder",
            "title": f"Product {index + 1}",
            "description": f"Packed in batch {index % 97}. Keep cool and dry, and use within "
            f"{2 + index % 12} days of opening. May contain nuts.",
            "price_cents": 95 + index * 37 % 800,
        }
        for index in range(PRODUCT_COUNT)
    ]
