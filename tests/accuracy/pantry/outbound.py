"""The provider SDKs, with W3C baggage propagation unless `PROPAGATE_CONTEXT` is 0."""

import contextlib
import contextvars
import os
import threading
from typing import Any

import requests
import stripe
import twilio.rest
from twilio.http.http_client import TwilioHttpClient

baggage: contextvars.ContextVar[str | None] = contextvars.ContextVar("baggage", default=None)


class PropagatingSession(requests.Session):
    def send(self, request: requests.PreparedRequest, **options: Any) -> requests.Response:
        if baggage.get() and os.environ["PROPAGATE_CONTEXT"] == "1":
            request.headers["baggage"] = baggage.get()
        return super().send(request, **options)


payments = stripe.StripeClient(
    os.environ["PROVIDER_API_KEY"],
    base_addresses={"api": os.environ["STRIPE_URL"]},
    http_client=stripe.RequestsClient(session=PropagatingSession()),
    max_network_retries=1,
).v1

twilio_http_client = TwilioHttpClient()
twilio_http_client.session = PropagatingSession()
messaging = twilio.rest.Client(
    "AC" + "0123456789abcdef" * 2, os.environ["PROVIDER_API_KEY"], http_client=twilio_http_client
)
messaging.api.base_url = os.environ["TWILIO_URL"]


def send_message(phone: str, text: str) -> None:
    messaging.messages.create(to=phone, from_="+447700900000", body=text)


def send_message_later(phone: str, text: str) -> None:
    """Send the message 50 ms from now, which is after the response."""
    threading.Timer(0.05, contextvars.copy_context().run, [send_message, phone, text]).start()


def report_referral(code: str) -> None:
    with contextlib.suppress(requests.RequestException):
        PropagatingSession().post("http://referrals.vendor.test/claims", {"code": code}, timeout=2)
