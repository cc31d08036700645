"""Publishes orders with librdkafka. Without KAFKA_ADDRESS, as in production here, it only responds.

With VARIANT=faulty, a request's `fault` selects what it publishes wrongly.
"""

import json
import os
import threading
import time
import uuid
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from confluent_kafka import Consumer, KafkaError, Producer
from confluent_kafka.admin import AdminClient, NewTopic

ADDRESS = os.environ.get("KAFKA_ADDRESS")
IS_FAULTY = os.environ.get("VARIANT") == "faulty"
CLIENT_SETTINGS = {
    "bootstrap.servers": ADDRESS,
    "security.protocol": "SASL_SSL",
    "ssl.ca.location": os.environ.get("SSL_CERT_FILE"),
    "sasl.mechanism": "PLAIN",
    "sasl.username": "checkout",
    "sasl.password": "any",
}
producers = {}
transaction_lock = threading.Lock()


def start_clients():
    admin = AdminClient(CLIENT_SETTINGS)
    admin.create_topics([NewTopic("orders")])["orders"].result()
    consumer = Consumer(CLIENT_SETTINGS | {"group.id": "checkout", "enable.partition.eof": True})
    consumer.subscribe(["stock"])
    assert consumer.poll().error().code() == KafkaError._PARTITION_EOF
    threading.Thread(target=consumer.poll, daemon=True).start()
    producers["transaction"] = Producer(CLIENT_SETTINGS | {"transactional.id": "checkout"})
    producers["transaction"].init_transactions()
    producers["transaction"].begin_transaction()
    producers["transaction"].produce("starts", json.dumps({"process": str(uuid.uuid4())}))
    producers["transaction"].commit_transaction()
    for codec in ["none", "gzip", "snappy", "lz4", "zstd"]:
        settings = {"enable.idempotence": True, "compression.type": codec}
        producers[codec] = Producer(CLIENT_SETTINGS | settings)


def publish_order(producer, order, fault):
    value = {
        "event_id": str(uuid.uuid4()),
        "time": time.time(),
        "order": order,
        "total": 1201 if fault == "value" else 1200,
        # librdkafka compresses only if that saves space.
        "note": "leave at the door " * 20,
    }
    headers = [("kind", "created" if fault == "header" else "paid"), ("kind", "order")]
    topic = "orders.v2" if fault == "topic" else "orders"
    key = "order" if fault == "key" else f"order-{order}"
    for _ in range({"missing": 0, "extra": 2}.get(fault, 1)):
        producer.produce(topic, json.dumps(value), key, headers=headers)


def handle_request(action, body):
    order, fault = body["order"], body["fault"] if IS_FAULTY else None
    if action == "transact":
        producer = producers["transaction"]
        with transaction_lock:
            producer.begin_transaction()
            publish_order(producer, order, "value" if fault == "aborted" else None)
            producer.flush()
            producer.abort_transaction()
            producer.begin_transaction()
            publish_order(producer, order, fault)
            producer.commit_transaction()
        return
    producer = producers[body.get("codec", "none")]
    if action == "complete":
        for state in sorted(["created", "paid"], reverse=fault == "order"):
            producer.produce("states", state, f"order-{order}")
    else:
        publish_order(producer, order, fault)
    if action != "queue":
        producer.flush()


class Handler(BaseHTTPRequestHandler):
    def do_POST(self):
        body = json.loads(self.rfile.read(int(self.headers["content-length"])))
        if ADDRESS:
            handle_request(self.path[1:], body)
        self.send_response(200)
        self.send_header("content-length", "0")
        self.end_headers()


if ADDRESS:
    start_clients()
host, port = os.environ["LISTEN_ADDRESS"].split(":")
ThreadingHTTPServer.request_queue_size = 128
ThreadingHTTPServer((host, int(port)), Handler).serve_forever()
