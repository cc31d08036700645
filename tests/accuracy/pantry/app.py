"""The WSGI application."""

from flask import Flask, request
from werkzeug.exceptions import HTTPException

from pantry import IS_V2, accounts, baskets, checkout, orders, outbound
from pantry.database import session

app = Flask(__name__)
# v2 formats its JSON differently.
app.json.sort_keys = app.json.ensure_ascii = not IS_V2
for module in (accounts, baskets, checkout, orders):
    app.register_blueprint(module.routes)


@app.before_request
def extract_context() -> None:
    outbound.baggage.set(request.headers.get("baggage"))


@app.teardown_request
def release_connection(_error: BaseException | None) -> None:
    session.remove()


@app.errorhandler(HTTPException)
def describe_error(error: HTTPException) -> tuple[dict[str, str], int]:
    return {"error": error.name}, error.code
