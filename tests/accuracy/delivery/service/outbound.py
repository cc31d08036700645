"""Calls to providers, background tasks and the outbox."""

import contextlib
import contextvars
import json
import logging
import os
import random
import socket
import threading
import time
import uuid
from collections.abc import Callable
from typing import Any

import psycopg
import urllib3
from psycopg import Connection
from psycopg.types.json import Jsonb

from delivery.service import FEATURES
from delivery.service.database import Row, open_transaction
from delivery.signing import sign_body

TASK_DELAY_SECONDS = 0.15
POLL_INTERVAL_SECONDS = 0.2
MAX_PUBLISH_ATTEMPTS = 3

baggage: contextvars.ContextVar[str | None] = contextvars.ContextVar("baggage", default=None)
http = urllib3.PoolManager(maxsize=16, retries=False, timeout=20)


class ProviderError(Exception):
    """A provider gave no answer, or one with a status of 500 or more."""


def call_provider(provider: str, path: str, fields: Row, signing_key: str | None = None) -> Any:
    """POST `fields` to the provider whose URL is in the variable `PROVIDER_URL`."""
    body = json.dumps(fields).encode()
    headers = {"content-type": "application/json", "authorization": "Bearer invented-api-key"}
    if provider == "PAYMENTS":
        headers["idempotency-key"] = str(uuid.uuid4())
    if signing_key:
        headers["x-signature"] = sign_body(signing_key, body)
    if "baggage" in FEATURES and (context := baggage.get()):
        headers["baggage"] = context
    url = os.environ[f"{provider}_URL"] + path
    try:
        response = http.request("POST", url, body=body, headers=headers)
    except urllib3.exceptions.HTTPError as error:
        raise ProviderError(f"POST {url} failed: {error}") from error
    if response.status >= 500:
        raise ProviderError(f"POST {url} answered {response.status}")
    return response.json()


def send_message(phone: str, text: str, *, is_load_balanced: bool = False) -> None:
    """Send a text message. A failure is only logged."""
    is_random = is_load_balanced and "random_provider" in FEATURES
    provider = random.choice(["MESSAGES", "BACKUP_MESSAGES"]) if is_random else "MESSAGES"
    try:
        call_provider(provider, "/v1/messages", {"to": phone, "text": text})
    except ProviderError as error:
        logging.warning("%s", error)


def send_datapoint(host: str, port: int) -> None:
    """Send a line over a raw TCP connection, and ignore a failure."""
    with contextlib.suppress(OSError), socket.create_connection((host, port), 1) as connection:
        connection.sendall(b"delivery.events:1|c\n")


def send_metric() -> None:
    send_datapoint("127.0.0.1", int(os.environ["METRICS_PORT"]))


def schedule_task(task: Callable[[], None]) -> None:
    """Run `task` after the response, or at once without the feature `background_tasks`."""
    if "background_tasks" in FEATURES:
        threading.Timer(TASK_DELAY_SECONDS, contextvars.copy_context().run, [task]).start()
    else:
        task()


def add_event(connection: Connection[Row], topic: str, payload: Row) -> None:
    statement = "INSERT INTO outbox (topic, payload) VALUES (%s, %s)"
    connection.execute(statement, [topic, Jsonb(payload)])


def publish_next_event() -> bool:
    """Return whether an event was published."""
    with open_transaction() as connection:
        event = connection.execute(
            "SELECT id, topic, payload FROM outbox WHERE published_at IS NULL"
            " AND attempt_count < %s ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED",
            [MAX_PUBLISH_ATTEMPTS],
        ).fetchone()
        if event is None:
            return False
        try:
            call_provider("PARTNER", "/v1/events", {"topic": event["topic"]} | event["payload"])
            is_published = True
        except ProviderError:
            is_published = False
        connection.execute(
            "UPDATE outbox SET attempt_count = attempt_count + 1,"
            " published_at = CASE WHEN %s THEN now() END WHERE id = %s",
            [is_published, event["id"]],
        )
        return is_published


def poll_outbox() -> None:
    while True:
        try:
            if publish_next_event():
                continue
        except psycopg.Error as error:
            logging.warning("the outbox query failed: %s", error)
        time.sleep(POLL_INTERVAL_SECONDS)
