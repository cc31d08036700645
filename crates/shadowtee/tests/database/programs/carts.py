"""A service with carts in Redis, through redis-py. `carts.cjs` has the same Redis routes.

Environment: LISTEN_ADDRESS, REDIS_URL, VARIANT (correct, refactored or faulty), and for the
PostgreSQL routes SHOP_URL, BILLING_URL and LEDGER_URL.
"""

import json
import os
import uuid
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import parse_qs, urlsplit

import psycopg
import redis

IS_FAULTY = os.environ.get("VARIANT") == "faulty"
IS_REFACTORED = os.environ.get("VARIANT") == "refactored"
client = redis.Redis.from_url(os.environ["REDIS_URL"], decode_responses=True)
release_lock = client.register_script(
    "if redis.call('GET', KEYS[1]) == ARGV[1] then redis.call('DEL', KEYS[1]) end"
)
submit_order = client.register_script(
    """redis.call('RPUSH', KEYS[1], ARGV[1])
       if ARGV[2] == 'clear' then redis.call('DEL', KEYS[2]) end"""
)


def read_profile(label, query):
    if IS_FAULTY:
        client.incr(f"views:{label}")
    return client.hgetall(f"profile:{query['email'][0]}")


def add_item(label, _):
    key = f"cart:{label}"
    quantity = int(client.hget(key, "quantity") or 0)
    if IS_REFACTORED:
        client.hset(key, "quantity", quantity + 1)
        client.pexpire(key, 3_600_000)
    else:
        increment = 2 if IS_FAULTY and quantity == 1 else 1
        client.pipeline().hincrby(key, "quantity", increment).expire(key, 3600).execute()
    return {}


def create_quote(label, _):
    token, quote = str(uuid.uuid4()), json.dumps({"id": str(uuid.uuid4()), "cents": 250})
    client.set(f"lock:{label}", token, nx=True, px=30_000)
    if IS_REFACTORED:
        client.set(f"quote:{label}", quote)
        client.expire(f"quote:{label}", 60)
    else:
        client.set(f"quote:{label}", quote, ex=60)
    release_lock([f"lock:{label}"], [token])
    return {}


def mark_online(label, _):
    client.set(f"online:{label}", 1, ex=55 if IS_FAULTY else 60)
    return {}


def read_menu(*_):
    is_cached = not client.set("menu", 5, nx=True)
    return {"total": 6 if IS_FAULTY and is_cached else 5}


def check_out(label, _):
    submit_order(["orders", f"cart:{label}"], [label, "keep" if IS_FAULTY else "clear"])
    return {}


def run_query(database, query, parameters=()):
    with psycopg.connect(os.environ[f"{database}_URL"]) as connection:
        return connection.execute(query, parameters).fetchone()[0]


def read_total(*_):
    return {"total": run_query("SHOP", "SELECT sum(price)::int FROM items")}


def create_invoice(_, query):
    """Returns the payer's ID, which only equal tokens in both databases find."""
    total = 0
    for database in ("BILLING", "LEDGER"):
        is_wrong = IS_FAULTY and query["wrong"] == [database.lower()]
        statement = """INSERT INTO entries (payer_id, cents)
                       SELECT id, %s FROM payers WHERE email = %s RETURNING payer_id"""
        total += run_query(database, statement, (251 if is_wrong else 250, query["email"][0]))
    return {"total": total}


ROUTES = {
    "/profile": read_profile,
    "/add": add_item,
    "/quote": create_quote,
    "/online": mark_online,
    "/menu": read_menu,
    "/checkout": check_out,
    "/total": read_total,
    "/invoice": create_invoice,
}


class Handler(BaseHTTPRequestHandler):
    def log_message(self, *_):
        pass

    def do_POST(self):
        url = urlsplit(self.path)
        result = ROUTES[url.path](self.headers["x-label"], parse_qs(url.query))
        content = json.dumps(result).encode()
        self.send_response(200)
        self.send_header("content-type", "application/json")
        self.send_header("content-length", str(len(content)))
        self.end_headers()
        self.wfile.write(content)


host, port = os.environ["LISTEN_ADDRESS"].split(":")
ThreadingHTTPServer((host, int(port)), Handler).serve_forever()
