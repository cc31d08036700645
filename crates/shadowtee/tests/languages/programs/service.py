"""A checkout that uses Stripe's and Twilio's SDKs, a psycopg pool and OpenTelemetry."""

import contextlib
import json
import os
import socket
import socketserver
import ssl
import urllib.request
from wsgiref.simple_server import WSGIServer, make_server

import requests
import stripe
import twilio.rest
from opentelemetry import trace
from opentelemetry.instrumentation.requests import RequestsInstrumentor
from opentelemetry.instrumentation.wsgi import OpenTelemetryMiddleware
from opentelemetry.sdk.trace import TracerProvider
from psycopg_pool import ConnectionPool

trace.set_tracer_provider(TracerProvider())
RequestsInstrumentor().instrument()

pool = ConnectionPool(os.environ["DATABASE_URL"], min_size=2, open=True)
pool.wait()
payments = stripe.StripeClient(
    "sk_test_placeholder", base_addresses={"api": "https://api.stripe.test"}, max_network_retries=2
)
messaging = twilio.rest.Client("AC00000000000000000000000000000001", "placeholder")
messaging.api.base_url = "https://api.twilio.test"


def make_refused_attempts():
    """The report must show these although the service ignores their errors."""
    requests.post("http://analytics.test/events", timeout=60)
    with socket.socket(type=socket.SOCK_DGRAM) as statsd:
        statsd.sendto(b"orders:1|c", ("127.0.0.1", 8125))
    context_without_roots = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    with contextlib.suppress(OSError):
        urllib.request.urlopen("https://api.stripe.test", context=context_without_roots)


def create_order(order):
    parameters = {"amount": order["amount"], "currency": "gbp"}
    payment = payments.v1.payment_intents.create(parameters)
    if os.environ.get("IS_FAULTY"):
        make_refused_attempts()
        payments.v1.payment_intents.create(parameters)
    statuses = []
    while "succeeded" not in statuses:
        statuses.append(payments.v1.payment_intents.retrieve(payment.id).status)
    with pool.connection() as connection:
        query = "INSERT INTO orders (payment, phone) VALUES (%s, %s)"
        connection.execute(query, [payment.id, order["phone"]])
    message = messaging.messages.create(to=order["phone"], from_="+447700900999", body="Paid")
    return {"payment": payment.id, "statuses": statuses, "message": message.sid}


def handle_request(environ, start_response):
    order = json.loads(environ["wsgi.input"].read(int(environ["CONTENT_LENGTH"])))
    try:
        status, result = "201 Created", create_order(order)
    except stripe.StripeError:
        status, result = "502 Bad Gateway", {}
    start_response(status, [("content-type", "application/json")])
    return [json.dumps(result).encode()]


class ThreadingServer(socketserver.ThreadingMixIn, WSGIServer):
    request_queue_size = 64


make_server("", 8080, OpenTelemetryMiddleware(handle_request), ThreadingServer).serve_forever()
