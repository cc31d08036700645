"""The candidates' expand-only migration: `python -m delivery.service.migration`."""

import os

import psycopg

if __name__ == "__main__":
    with psycopg.connect(os.environ["DATABASE_URL"]) as connection:
        connection.execute("ALTER TABLE orders ADD preparation_seconds integer")
