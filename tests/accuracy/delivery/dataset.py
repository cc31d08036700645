"""The invented people, restaurants and menus, which the database and the traffic share."""

import base64
import hashlib
from collections.abc import Iterable, Set
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import psycopg
from psycopg import sql

CUSTOMER_COUNT = 2000
MENU_LENGTH = 12
# The first item of each menu is a special, of which only this many are in stock.
SPECIAL_STOCK = 2
CUISINES = ["thai", "pizza", "levantine"]
ALLERGENS = ["celery", "egg", "gluten", "milk", "mustard", "peanut", "sesame", "soy"]
GIVEN_NAMES = ["Ailsa", "Björn", "Chidubem", "Dagny", "Émile", "Fenella", "Gurpreet"]
FAMILY_NAMES = ["Abernethy", "Wojciechowski", "O'Driscoll", "Muñoz-Ferrer", "Thistlewood"]
STREETS = ["Quarrywood Lane", "Abbotsford Crescent", "Marmion Terrace", "Fidra Wynd"]


@dataclass(frozen=True)
class Person:
    """A customer, a kitchen's operator or a courier."""

    id: int

    @property
    def name(self) -> str:
        return f"{GIVEN_NAMES[self.id % 7]} {FAMILY_NAMES[self.id % 5]}"

    @property
    def email(self) -> str:
        return f"resident{self.id}@lothianmail.test"

    @property
    def password(self) -> str:
        return f"tidal marram {self.id}"

    @property
    def streets(self) -> list[str]:
        return [f"{STREETS[(self.id + n) % 4]} {self.id % 90 + n + 1}" for n in range(3)]

    @property
    def remembered_token(self) -> str:
        """The cookie of a session that began before the snapshot."""
        return base64.urlsafe_b64encode(hashlib.sha256(self.email.encode()).digest()[:24]).decode()


@dataclass(frozen=True)
class Marketplace:
    """There is one kitchen operator and one courier for each restaurant."""

    restaurant_count: int

    @property
    def restaurant_ids(self) -> range:
        return range(1, self.restaurant_count + 1)

    @property
    def courier_ids(self) -> range:
        return range(200_001, 200_001 + self.restaurant_count)


def get_operator(restaurant_id: int) -> Person:
    return Person(100_000 + restaurant_id)


def get_item_ids(restaurant_id: int) -> range:
    return range(restaurant_id * 100, restaurant_id * 100 + MENU_LENGTH)


def hash_password(password: str, salt: str) -> str:
    digest = hashlib.pbkdf2_hmac("sha256", password.encode(), salt.encode(), 100)
    return f"pbkdf2${salt}${digest.hex()}"


def encode_token(token: str, features: Set[str]) -> str:
    """Return the value of `sessions.token` for the cookie `token`."""
    return hashlib.sha256(token.encode()).hexdigest() if "hashed_tokens" in features else token


def build_user(person: Person, role: str, **columns: Any) -> dict[str, Any]:
    return {
        "id": person.id,
        "role": role,
        "name": person.name,
        "email": person.email,
        "phone": f"+4477009{person.id * 7919 % 100_000:05d}",
        "password_hash": hash_password(person.password, f"salt{person.id}"),
        "restaurant_id": None,
        "vehicle": None,
    } | columns


def build_tables(marketplace: Marketplace, features: Set[str]) -> dict[str, list[dict[str, Any]]]:
    customers = [Person(id) for id in range(1, CUSTOMER_COUNT + 1)]
    restaurant_ids = marketplace.restaurant_ids
    return {
        "restaurants": [
            {
                "id": id,
                "name": f"Kitchen {id}",
                "cuisine": CUISINES[id % 3],
                "terminal": "legacy" if id % 3 == 2 else "cloud",
            }
            for id in restaurant_ids
        ],
        "menu_items": [
            {
                "id": id,
                "restaurant_id": restaurant_id,
                "title": f"Dish {id}",
                "allergens": [ALLERGENS[id % 8], ALLERGENS[id * 3 % 7]],
                "price_cents": 450 + id * 53 % 900,
                "stock": SPECIAL_STOCK if id % 100 == 0 else 10_000_000,
            }
            for restaurant_id in restaurant_ids
            for id in get_item_ids(restaurant_id)
        ],
        "users": [
            *(build_user(person, "customer") for person in customers),
            *(build_user(get_operator(id), "kitchen", restaurant_id=id) for id in restaurant_ids),
            *(
                build_user(Person(id), "courier", vehicle=["bicycle", "scooter"][id % 2])
                for id in marketplace.courier_ids
            ),
        ],
        "addresses": [
            {"user_id": person.id, "street": street}
            for person in customers
            for street in person.streets
        ],
        "sessions": [
            {"token": encode_token(person.remembered_token, features), "user_id": person.id}
            for person in customers
        ],
    }


def create_database(database_url: str, marketplace: Marketplace, features: Set[str]) -> None:
    def join_identifiers(names: Iterable[str]) -> sql.Composed:
        return sql.SQL(", ").join(map(sql.Identifier, names))

    with psycopg.connect(database_url) as connection:
        connection.execute(Path(__file__).with_name("schema.sql").read_bytes())
        for table, rows in build_tables(marketplace, features).items():
            statement = sql.SQL("COPY {} ({}) FROM STDIN").format(
                sql.Identifier(table), join_identifiers(rows[0])
            )
            with connection.cursor().copy(statement) as copy:
                for row in rows:
                    copy.write_row(list(row.values()))
        connection.execute("ANALYZE")
