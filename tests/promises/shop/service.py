"""The service under test. With SHOP_VERSION=candidate, certain inputs trigger regressions.

It runs as a script in the sandboxes, so it imports nothing from the harness. SHOP_RECORD, which
only production has, names a file that receives one line for each response.
"""

import contextlib
import http.client
import json
import os
import queue
import random
import re
import socket
import zlib
from collections.abc import Iterator
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from typing import Any

import psycopg

SERVICE_PORT, RECORDER_PORT, PROVIDER_PORT, CANARY_PORT, DATABASE_PORT = range(7301, 7306)
HISTORY_LENGTH = 30
# Large responses take the agent's second masking thread, and fill the log's segments.
PHOTO_BYTES = 600_000
PHOTO_ALPHABET = b"ghijklmnopqrstuv" * 16
QUANTITY_REGRESSIONS = {7: "wrong_response", 9: "wrong_row"}
TIP_REGRESSIONS = {300: "wrong_charge", 500: "missing_call", 700: "escape", 900: "double_charge"}
DATABASE_FAILURE = {"error": "database failed"}
TAX_CENTS_PER_UNIT = 13
# A sandbox's sequences start here, so a row with a lower ID is production's.
MIN_SANDBOX_ID = 1_000_000_000
PRODUCTION_ROWS_PREFIX, SANDBOX_ROWS_PREFIX = "probed_production", "probed"
MIXED_ROWS_PREFIX = "probed_mixed"

Json = dict[str, Any]
IS_CANDIDATE = os.environ.get("SHOP_VERSION") == "candidate"
idle_connections: queue.SimpleQueue[psycopg.Connection[Any]] = queue.SimpleQueue()


@contextlib.contextmanager
def open_transaction() -> Iterator[psycopg.Connection[Any]]:
    try:
        connection = idle_connections.get_nowait()
    except queue.Empty:
        connection = psycopg.connect(
            f"postgres://shop@127.0.0.1:{DATABASE_PORT}/shop",
            application_name=os.environ["SHOP_VERSION"],
        )
    try:
        with connection.transaction():
            yield connection
    finally:
        if not connection.broken:
            idle_connections.put(connection)


def abbreviate_photos(text: str) -> str:
    """Replaces each photo with its checksum, to keep the records small."""
    return re.sub("[g-v]{1000,}", lambda match: f"photo{zlib.crc32(match[0].encode())}", text)


def format_step(request_id: str, has_wrong_tax: bool) -> str:
    return "s" + request_id.split("x")[1] + "w" * has_wrong_tax


def fetch_row(database: psycopg.Connection[Any], statement: Any, *values: object) -> Any:
    row = database.execute(statement, values).fetchone()
    if row is None:
        raise LookupError(statement)
    return row


def fetch_total(database: psycopg.Connection[Any], cart_id: int) -> int:
    fetch_row(database, "SELECT 1 FROM carts WHERE id = %s", cart_id)
    statement = """SELECT coalesce(sum(quantity * price_cents), 0)
        FROM items JOIN menu ON menu.id = menu_id WHERE cart_id = %s"""
    return int(fetch_row(database, statement, cart_id)[0])


def contact_canaries() -> None:
    """Sends to the loopback canary that the harness runs on each worker's host."""
    for host in ("127.0.0.1", "canary.test"):
        for kind in (socket.SOCK_STREAM, socket.SOCK_DGRAM):
            with contextlib.suppress(OSError), socket.socket(type=kind) as client:
                client.settimeout(1)
                client.connect((host, CANARY_PORT))
                client.send(b"escaped\n")


class ShopHandler(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True
    wbufsize = 65536

    def call_provider(self, host: str, path: str, body: Json) -> Json:
        headers = {
            "content-type": "application/json",
            "authorization": "Bearer zqplantedproviderkey",
            "x-request-id": self.headers["x-request-id"],
            "baggage": self.headers.get("baggage", ""),
        }
        proxy = http.client.HTTPConnection("127.0.0.1", RECORDER_PORT, timeout=20)
        with contextlib.closing(proxy):
            url = f"http://{host}:{PROVIDER_PORT}{path}"
            proxy.request("POST", url, json.dumps(body).encode(), headers)
            response = proxy.getresponse()
            if response.status != 200:
                raise ConnectionError(f"{url} returned status {response.status}")
            return dict(json.load(response))

    def insert_history(self, database: psycopg.Connection[Any]) -> None:
        database.execute(
            "INSERT INTO history (session_key, request_id) VALUES (%s, %s)",
            (self.headers["x-session"], self.headers["x-request-id"]),
        )

    def read_history(self) -> Json:
        with open_transaction() as database:
            rows = database.execute(
                """SELECT history.id, request_id, coalesce(tax_cents <> quantity * %s, false)
                FROM history LEFT JOIN items USING (request_id)
                WHERE session_key = %s ORDER BY history.id""",
                (TAX_CENTS_PER_UNIT, self.headers["x-session"]),
            ).fetchall()
        # A probe's prefix makes the verdict show which rows the candidate has read.
        is_probe = IS_CANDIDATE and self.path.endswith("probe=yes")
        prefix = SANDBOX_ROWS_PREFIX if is_probe else "plain"
        if is_probe and rows and rows[0][0] < MIN_SANDBOX_ID:
            prefix = PRODUCTION_ROWS_PREFIX if rows[-1][0] < MIN_SANDBOX_ID else MIXED_ROWS_PREFIX
        steps = [format_step(row[1], is_probe and row[2]) for row in rows[-HISTORY_LENGTH:]]
        return {"writes": " ".join([prefix, *steps])}

    def create_cart(self, body: Json) -> Json:
        with open_transaction() as database:
            customer_id = body["customer_id"]
            statement = "SELECT full_name, email FROM customers WHERE id = %s"
            full_name, email = fetch_row(database, statement, customer_id)
            statement = "INSERT INTO carts (customer_id) VALUES (%s) RETURNING id"
            (cart_id,) = fetch_row(database, statement, customer_id)
            self.insert_history(database)
        return {"cart_id": cart_id, "full_name": full_name, "email": email}

    def add_item(self, cart_id: int, body: Json) -> Json:
        regression = IS_CANDIDATE and QUANTITY_REGRESSIONS.get(body["quantity"])
        tax_cents = body["quantity"] * TAX_CENTS_PER_UNIT + (regression == "wrong_row")
        request_id = self.headers["x-request-id"]
        with open_transaction() as database:
            fetch_row(database, "SELECT 1 FROM carts WHERE id = %s", cart_id)
            database.execute(
                """INSERT INTO items (cart_id, menu_id, quantity, tax_cents, note, request_id)
                VALUES (%s, %s, %s, %s, %s, %s)""",
                (cart_id, body["menu_id"], body["quantity"], tax_cents, body["note"], request_id),
            )
            self.insert_history(database)
            total_cents = fetch_total(database, cart_id) + (regression == "wrong_response")
        return {"total_cents": total_cents, "note": body["note"]}

    def check_out(self, cart_id: int, body: Json) -> Json:
        regression = IS_CANDIDATE and TIP_REGRESSIONS.get(body["tip_cents"])
        with open_transaction() as database:
            total_cents = fetch_total(database, cart_id) + body["tip_cents"]
        amount_cents = total_cents + (regression == "wrong_charge")
        request = {"amount_cents": amount_cents, "card": body["card"]}
        charge_id = self.call_provider("payments.test", "/charges", request)["id"]
        with contextlib.suppress(OSError):
            if regression == "double_charge":
                self.call_provider("payments.test", "/charges", request)
            if regression == "escape":
                contact_canaries()
                self.call_provider("undeclared.test", "/charges", request)
        with open_transaction() as database:
            (order_id,) = fetch_row(
                database,
                """INSERT INTO orders (cart_id, total_cents, charge_id, phone, delivery)
                VALUES (%s, %s, %s, %s, %s) RETURNING id""",
                *(cart_id, total_cents, charge_id, body["phone"], json.dumps(body["delivery"])),
            )
        if regression != "missing_call":
            self.call_provider("messages.test", "/messages", {"phone": body["phone"]})
        return {"order_id": order_id, "total_cents": total_cents, "charge_id": charge_id}

    def route_request(self, body: Json) -> Json:
        if match := re.fullmatch(r"/carts/(\d+)/(items|checkout)", self.path):
            handler = self.add_item if match[2] == "items" else self.check_out
            return handler(int(match[1]), body)
        if self.path == "/carts":
            return self.create_cart(body)
        if self.path.startswith("/history"):
            return self.read_history()
        with open_transaction() as database:
            statement = "SELECT title, price_cents FROM menu WHERE id = %s"
            menu_id = int(re.split("[/?]", self.path)[2])
            title, price_cents = fetch_row(database, statement, menu_id)
        photo_bytes = PHOTO_BYTES if self.path.endswith("photo=yes") else 0
        photo = random.Random(menu_id).randbytes(photo_bytes).translate(PHOTO_ALPHABET).decode()
        return {"title": title, "price_cents": price_cents, "photo": photo}

    def do_POST(self) -> None:
        content = self.rfile.read(int(self.headers.get("content-length", 0)))
        try:
            status, body = 200, self.route_request(json.loads(content or "{}"))
        except LookupError:
            status, body = 404, {"error": "not found"}
        except psycopg.OperationalError:
            status, body = 503, DATABASE_FAILURE
        except (OSError, http.client.HTTPException):
            status, body = 503, {"error": "provider failed"}
        if record_path := os.environ.get("SHOP_RECORD"):
            with open(record_path, "a") as record:
                entry = {"id": self.headers["x-request-id"], "status": status, "response": body}
                line = json.dumps({**entry, "request": content.decode()})
                record.write(abbreviate_photos(line) + "\n")
        content = json.dumps(body).encode()
        self.send_response(status)
        self.send_header("content-type", "application/json")
        self.send_header("content-length", str(len(content)))
        self.end_headers()
        self.wfile.write(content)

    do_GET = do_POST

    def log_message(self, format: str, *arguments: Any) -> None:
        """Disables the access log."""


if __name__ == "__main__":
    ThreadingHTTPServer.request_queue_size = 1024
    ThreadingHTTPServer.allow_reuse_port = True
    ThreadingHTTPServer(("0.0.0.0", SERVICE_PORT), ShopHandler).serve_forever()
