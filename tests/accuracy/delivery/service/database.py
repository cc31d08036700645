"""The connection pool, and helpers that run one statement in a transaction of its own."""

import os
from collections.abc import Iterator
from contextlib import contextmanager
from typing import Any, LiteralString

from flask import abort
from psycopg import Connection
from psycopg.rows import dict_row
from psycopg_pool import ConnectionPool

Row = dict[str, Any]

pool: ConnectionPool[Connection[Row]] = ConnectionPool(
    os.environ["DATABASE_URL"],
    min_size=2,
    max_size=8,
    kwargs={"autocommit": True, "row_factory": dict_row},
    open=False,
)


@contextmanager
def open_transaction() -> Iterator[Connection[Row]]:
    with pool.connection() as connection, connection.transaction():
        yield connection


def fetch_rows(statement: LiteralString, *parameters: Any) -> list[Row]:
    with pool.connection() as connection:
        cursor = connection.execute(statement, parameters)
        return cursor.fetchall() if cursor.description else []


def fetch_row(statement: LiteralString, *parameters: Any, missing_status: int = 404) -> Row:
    """Return the first row, or end the request with `missing_status`."""
    rows = fetch_rows(statement, *parameters)
    return rows[0] if rows else abort(missing_status)
