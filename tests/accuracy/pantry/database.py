"""The connection pool. `python -m pantry.database seed|migrate` prepares the database."""

import hashlib
import os
import secrets
import sys

from sqlalchemy import create_engine, insert, text
from sqlalchemy.orm import scoped_session, sessionmaker

from pantry import dataset
from pantry.models import Base, Customer, Product

engine = create_engine(os.environ["DATABASE_URL"].replace("postgresql:", "postgresql+psycopg:"))
session = scoped_session(sessionmaker(engine, expire_on_commit=False))


def hash_password(password: str, salt: str | None = None) -> str:
    salt = salt or secrets.token_urlsafe(12)
    digest = hashlib.pbkdf2_hmac("sha256", password.encode(), salt.encode(), 100)
    return f"pbkdf2${salt}${digest.hex()}"


def seed_database() -> None:
    Base.metadata.create_all(engine)
    customers = []
    for index in range(dataset.CUSTOMER_COUNT):
        person = dataset.build_person(index)
        password_hash = hash_password(person.pop("password"))
        stripe_customer_id = f"cus_{secrets.token_hex(7)}"
        customers.append(
            person | {"password_hash": password_hash, "stripe_customer_id": stripe_customer_id}
        )
    session.execute(insert(Customer), customers)
    session.execute(insert(Product), dataset.build_products())
    session.commit()


def migrate_database() -> None:
    session.execute(text("ALTER TABLE orders ADD schema_version integer NOT NULL DEFAULT 1"))
    session.commit()


if __name__ == "__main__":
    {"seed": seed_database, "migrate": migrate_database}[sys.argv[1]]()
