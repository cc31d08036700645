"""The WSGI application, and gunicorn's configuration for it."""

import threading
from typing import Any

from flask import Flask, Response, request
from werkzeug.exceptions import HTTPException

from delivery.service import (
    FEATURES,
    IS_REGRESSED,
    accounts,
    catalog,
    checkout,
    database,
    orders,
    outbound,
    staff,
    truth,
)

app = Flask(__name__)
for module in (accounts, catalog, checkout, orders, staff):
    app.register_blueprint(module.routes)


@app.before_request
def extract_context() -> None:
    outbound.baggage.set(request.headers.get("baggage"))


@app.after_request
def record_request(response: Response) -> Response:
    truth.write_record()
    return response


@app.errorhandler(HTTPException)
def describe_error(error: HTTPException) -> tuple[dict[str, str], int]:
    return {"error": error.name}, error.code or 500


@app.errorhandler(outbound.ProviderError)
def describe_provider_error(_error: outbound.ProviderError) -> tuple[dict[str, str], int]:
    return {"error": "provider_failed"}, 502


@app.get("/health")
def check_health() -> dict[str, int]:
    return database.fetch_row("SELECT 1 AS healthy")


def post_fork(_arbiter: Any, _worker: Any) -> None:
    """Start the threads of one worker process. gunicorn calls this hook by its name."""
    database.pool.open()
    if "poller" in FEATURES:
        threading.Thread(target=outbound.poll_outbox, daemon=True).start()
    if IS_REGRESSED:
        outbound.send_metric()
