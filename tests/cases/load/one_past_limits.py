"""BOUND-1: beyond one of the engine's limits, a regression matches or a correct candidate does not.

Trigger:  Each route does one thing more often than a named limit allows. With `is_wrong=1`, v2 gets
          only the part beyond the limit wrong.
Expected: A request with `is_wrong=0` matches, and one with `is_wrong=1` is a mismatch.
Cause:    `OpenRequest::add_shared_call` (replay/src/instance/recorder.rs) discarded the writes to a
          stub after 4 MiB, counting 4 KiB for each call. journal/limits.md has the other limits.
Control:  Every count is 3.
"""

import contextlib
import http.client
import json
import time
import uuid

from node_cluster import IS_CONTROL_RUN, Case

STUB_PORT = 19400
# The count of each route, and the limits that it exceeds.
COUNTS = {
    "stub_calls": 1100,  # MAX_SHARED_CALL_BYTES
    "tokens": 1100,  # MAX_MAPPING_COUNT and MAX_ROW_COUNT
    "reordered_rows": 510,  # MAX_COMBINATION_COUNT
    "sleeps": 1100,  # MAX_ORDERED_STEP_COUNT
    "transactions": 70,  # MAX_BATCH_LENGTH, MAX_COUNTERPART_COUNT and MAX_RANKED_COUNT
    "fields": 1100,  # MAX_DIFFERENCE_COUNT and MAX_TRANSLATION_COUNT
}

case = Case(
    schema="""
CREATE TABLE tickets (token uuid PRIMARY KEY, order_id int, seat int);
CREATE TABLE parcels (id serial PRIMARY KEY, order_id int, article_id int, code uuid);
CREATE TABLE steps (order_id int, step int, amount int, PRIMARY KEY (order_id, step));
""",
    policy="""
shared.keep = ["query.count", "query.is_wrong", "query.order_id", "body.*", "body.tokens[]", "body.fields.*"]
inbound."POST /stub_calls" = {}
inbound."POST /tokens" = {}
inbound."POST /reordered_rows" = {}
inbound."POST /sleeps" = {}
inbound."POST /transactions" = {}
inbound."POST /fields" = {}
table."*".keep = ["*"]
""",
    settings={
        "egress.stub": f'[{{ method = "POST", url = "http://127.0.0.1:{STUB_PORT}/texts", status = 200 }}]'
    },
)


def list_values(request):
    """Return the order's ID and one number for each of `count`, of which v2 can get the last wrong."""
    values = list(range(500_000, 500_000 + int(request.query["count"])))
    values[-1] += 7 * (request.is_regressed and request.query["is_wrong"] == "1")
    return int(request.query["order_id"]), values


@case.add_route("POST /stub_calls")
def send_texts(request):
    """Production has no server at the stub's address."""
    headers = {"content-type": "application/json", "baggage": request.headers.get("baggage", "")}
    connection = http.client.HTTPConnection("127.0.0.1", STUB_PORT)
    with contextlib.closing(connection), contextlib.suppress(ConnectionRefusedError):
        for value in list_values(request)[1]:
            connection.request("POST", "/texts", json.dumps({"courier": value}).encode(), headers)
            connection.getresponse().read()
    return {}


@case.add_route("POST /tokens")
def create_tickets(request):
    order_id, seats = list_values(request)
    tokens = [str(uuid.uuid4()) for _ in seats]
    statement = "INSERT INTO tickets SELECT unnest(%s::uuid[]), %s, unnest(%s)"
    request.execute_sql(statement, tokens, order_id, seats)
    return {"tokens": tokens}


@case.add_route("POST /reordered_rows")
def create_parcels(request):
    order_id, article_ids = list_values(request)
    request.execute_sql(
        "INSERT INTO parcels (order_id, article_id, code) SELECT %s, unnest(%s), gen_random_uuid()",
        order_id,
        article_ids[::-1] if request.is_regressed else article_ids,
    )
    return {}


@case.add_route("POST /sleeps")
def write_after_sleeps(request):
    order_id, values = list_values(request)
    for _ in values:
        time.sleep(0.002)
    request.execute_sql("INSERT INTO steps VALUES (%s, 0, %s)", order_id, values[-1])
    return {}


@case.add_route("POST /transactions")
def write_steps(request):
    order_id, values = list_values(request)
    for step, value in enumerate(values):
        request.execute_sql("INSERT INTO steps VALUES (%s, %s, %s)", order_id, step, value)
    return {}


@case.add_route("POST /fields")
def list_fields(request):
    """Every field but the last is random."""
    values = list_values(request)[1]
    names = [
        "".join(chr(ord("a") + int(digit)) for digit in str(index)) for index in range(len(values))
    ]
    return {"fields": {name: str(uuid.uuid4()) for name in names} | {names[-1]: values[-1]}}


def test_case(cluster):
    cluster.start_run()
    expected = {}
    for route, count in COUNTS.items():
        for is_wrong, verdict in [(0, "match"), (1, "mismatch")]:
            label, order_id = f"{route}_{verdict}", 710_000 + cluster.request_count
            query = (
                f"count={3 if IS_CONTROL_RUN else count}&is_wrong={is_wrong}&order_id={order_id}"
            )
            assert cluster.send_request(label, "POST", f"/{route}?{query}").status == 200
            expected[label] = {verdict: 1}
    return expected, {label: dict(counts) for label, counts in cluster.finish_run().items()}


case.run_test(test_case)
