"""Fakes of Stripe and Twilio: `python -m pantry.providers PORT`."""

import secrets
import sys
import time
from email.utils import formatdate

from aiohttp import web

routes = web.RouteTableDef()
seen_idempotency_keys: set[str] = set()
last_messages: dict[str, str] = {}


def create_object(kind: str, prefix: str, **fields: object) -> web.Response:
    identity = {"id": f"{prefix}_{secrets.token_hex(12)}", "object": kind}
    return web.json_response(identity | {"created": int(time.time())} | fields)


@routes.post("/v1/customers")
async def create_customer(request: web.Request) -> web.Response:
    return create_object("customer", "cus", **await request.post())


@routes.post("/v1/payment_intents")
async def create_payment(request: web.Request) -> web.Response:
    form, key = await request.post(), request.headers["Idempotency-Key"]
    if form["payment_method"] == "pm_card_declined":
        error = {"type": "card_error", "code": "card_declined", "message": "Declined."}
        return web.json_response({"error": error}, status=402)
    if form["payment_method"] == "pm_card_flaky" and key not in seen_idempotency_keys:
        seen_idempotency_keys.add(key)
        return web.json_response({"error": {"type": "api_error"}}, status=503)
    metadata = {"order_id": form["metadata[order_id]"]}
    amount = int(form["amount"])
    return create_object(
        "payment_intent", "pi", amount=amount, status="succeeded", metadata=metadata
    )


@routes.post("/v1/refunds")
async def create_refund(request: web.Request) -> web.Response:
    return create_object("refund", "re", amount=int((await request.post())["amount"]))


@routes.post("/2010-04-01/Accounts/{account}/Messages.json")
async def create_message(request: web.Request) -> web.Response:
    form = await request.post()
    last_messages[form["To"]] = form["Body"]
    message = {
        "sid": f"SM{secrets.token_hex(16)}",
        "status": "queued",
        "date_created": formatdate(),
    }
    return web.json_response(message | {"to": form["To"], "body": form["Body"]}, status=201)


@routes.get("/inbox/{phone}")
async def read_last_message(request: web.Request) -> web.Response:
    """Stand in for the customer's phone."""
    return web.Response(text=last_messages[request.match_info["phone"]])


if __name__ == "__main__":
    application = web.Application()
    application.add_routes(routes)
    web.run_app(application, host="127.0.0.1", port=int(sys.argv[1]), print=None)
