"""The service. With VERSION=regressed it has the regressions that `traffic.py` lists."""

import json
import os
import threading
import time
import uuid
from concurrent.futures import ThreadPoolExecutor

import grpc
import redis
from confluent_kafka import Producer
from kiosk_pb2 import Cart, CartItem, Order, Product, ProductView
from kiosk_pb2_grpc import KioskServicer, add_KioskServicer_to_server
from psycopg_pool import ConnectionPool

IS_REGRESSED = os.environ["VERSION"] == "regressed"
CART_SECONDS = 3600
POLL_SECONDS = 0.2
THREAD_COUNT = 8

database = ConnectionPool(os.environ["DATABASE_URL"], min_size=THREAD_COUNT, open=True)
cache = redis.Redis.from_url(os.environ["REDIS_URL"], decode_responses=True)
producer = Producer(
    json.loads(os.environ["KAFKA_SETTINGS"])
    | {"enable.idempotence": True, "compression.type": "lz4"}
)


def query_rows(statement, *parameters):
    with database.connection() as connection:
        return connection.execute(statement, parameters).fetchall()


def publish_message(topic, key, value, headers=()):
    """Return at once: the producer sends the message after its linger time."""
    producer.produce(topic, value, key, headers=list(headers))
    producer.poll(0)


def publish_order(topic, kind, order_id, **fields):
    event = {"event_id": str(uuid.uuid4()), "time": time.time(), "order_id": order_id} | fields
    publish_message(topic, str(order_id), json.dumps(event), [("kind", kind)])


def poll_outbox():
    while True:
        time.sleep(POLL_SECONDS)
        for (order_id,) in query_rows("DELETE FROM outbox RETURNING order_id"):
            publish_message("receipts", str(order_id), json.dumps({"order_id": order_id}))


def read_cart(customer):
    prices = dict(query_rows("SELECT id, price_cents FROM products"))
    entries = cache.hgetall(f"cart:{customer}").items()
    quantities = sorted((int(product_id), int(quantity)) for product_id, quantity in entries)
    return Cart(
        items=[CartItem(product_id=id, quantity=quantity) for id, quantity in quantities],
        total_cents=sum(prices[id] * quantity for id, quantity in quantities),
    )


class Kiosk(KioskServicer):
    def ListProducts(self, query, context):
        statement = "SELECT id, price_cents FROM products WHERE category = %s ORDER BY id"
        for product_id, price_cents in query_rows(statement, query.category):
            if IS_REGRESSED and query.category == "fruit":
                price_cents -= price_cents % 100
            yield Product(product_id=product_id, category=query.category, price_cents=price_cents)

    def ViewProduct(self, item, context):
        statement = "SELECT category, price_cents FROM products WHERE id = %s"
        [(category, price_cents)] = query_rows(statement, item.product_id)
        viewed_id = 0 if IS_REGRESSED and category == "snacks" else item.product_id
        cache.set(f"viewed:{item.customer}", viewed_id, ex=CART_SECONDS)
        view = ProductView(
            event_id=str(uuid.uuid4()),
            customer=item.customer,
            product_id=item.product_id,
            price_cents=price_cents // (100 if IS_REGRESSED and category == "drinks" else 1),
        )
        publish_message("views", item.customer, view.SerializeToString())
        return Product(product_id=item.product_id, category=category, price_cents=price_cents)

    def AddItem(self, item, context):
        key = f"cart:{item.customer}"
        seconds = CART_SECONDS * (24 if IS_REGRESSED and item.quantity == 5 else 1)
        pipeline = cache.pipeline().hincrby(key, str(item.product_id), item.quantity)
        pipeline.expire(key, seconds).execute()
        return read_cart(item.customer)

    def GetCart(self, query, context):
        cart = read_cart(query.customer)
        if IS_REGRESSED and len(cart.items) >= 4:
            cart.total_cents -= 100
        return cart

    def PlaceOrder(self, checkout, context):
        cart = read_cart(checkout.customer)
        total_cents = cart.total_cents + checkout.tip_cents
        [(order_id,)] = query_rows(
            """WITH new_order AS (
                   INSERT INTO orders (customer, email, total_cents, status)
                   VALUES (%s, %s, %s, 'placed') RETURNING id)
               INSERT INTO outbox (order_id) SELECT id FROM new_order RETURNING order_id""",
            *(checkout.customer, checkout.email, total_cents),
        )
        if not (IS_REGRESSED and checkout.shipping == "pickup"):
            cache.delete(f"cart:{checkout.customer}")
        publish_order(
            "orders.express" if IS_REGRESSED and checkout.shipping == "express" else "orders",
            *("placed", order_id),
            email=checkout.email,
            total_cents=cart.total_cents if IS_REGRESSED else total_cents,
        )
        return Order(order_id=order_id, total_cents=total_cents, status="placed")

    def GetOrder(self, query, context):
        rows = query_rows("SELECT total_cents, status FROM orders WHERE id = %s", query.order_id)
        if not rows:
            code = grpc.StatusCode.INTERNAL if IS_REGRESSED else grpc.StatusCode.NOT_FOUND
            context.abort(code, "no such order")
        return Order(order_id=query.order_id, total_cents=rows[0][0], status=rows[0][1])

    def CancelOrder(self, query, context):
        statement = "UPDATE orders SET status = 'cancelled' WHERE id = %s RETURNING total_cents"
        [(total_cents,)] = query_rows(statement, query.order_id)
        if not (IS_REGRESSED and query.reason == "late"):
            publish_order("orders", "cancelled", query.order_id, reason=query.reason)
        return Order(order_id=query.order_id, total_cents=total_cents, status="cancelled")


database.wait()
threading.Thread(target=poll_outbox, daemon=True).start()
server = grpc.server(ThreadPoolExecutor(THREAD_COUNT))
add_KioskServicer_to_server(Kiosk(), server)
server.add_insecure_port(os.environ["LISTEN_ADDRESS"])
server.start()
server.wait_for_termination()
