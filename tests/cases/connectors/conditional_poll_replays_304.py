"""WIRE-4: a call without `If-None-Match` gets a recorded 304, so production's own version is blamed.

Trigger:  the service polls a context-free route for its feature flags with `If-None-Match`. The log
          has the one 200, and then only 304s. The run starts after more than 32 polls.
Expected: a new process gets the recorded 200, and every request matches.
Actual:   it gets 304 and never has flags. Every request is inconclusive.
Cause:    `hash_content` omits the headers, so `ContextFreeRecordings` (crates/interceptor) takes the 200
          and the 304s for one call: `find` compares the nearest 32, and `remove_before` keeps the newest.
--control: the service sends no `If-None-Match`.
"""

import collections
import contextlib
import json
import os
import sys
import threading
import time

from cluster import IS_CONTROL, Response, send_request, wait_until
from user_cluster import Case, exit_with_result

case = Case(
    settings={"capture.context_free_routes": '["GET /flags"]'},
    policy="""
[shared]
keep = ["response.fee"]
[inbound."GET /quote"]
[outbound."GET 127.0.0.1/flags"]
""",
)
flags, statuses, is_provider_ready = {"fee": 0}, [], threading.Event()


def poll_flags():
    headers = {}
    while True:
        with contextlib.suppress(OSError):
            response = send_request(
                int(os.environ["RECORDER_PORT"]), "GET", "/flags", None, headers
            )
            if response.status == 200:
                flags.update(response.parse_json())
                headers = {} if IS_CONTROL else {"if-none-match": response.headers["etag"]}
        yield
        time.sleep(0.2)


@case.add_route("GET /quote")
def get_quote(request):
    return flags


@case.add_provider_route("GET /flags")
def get_flags(request):
    if not is_provider_ready.is_set():
        return Response({}, 503)
    statuses.append(304 if request.headers["if-none-match"] == '"1"' else 200)
    return Response({"fee": 250} if statuses[-1] == 200 else b"", statuses[-1], {"etag": '"1"'})


def count_verdicts(cluster):
    lines = cluster.run_command("report", "--format", "jsonl").splitlines()
    return dict(
        collections.Counter(it.get("reason") or it["verdict"] for it in map(json.loads, lines))
    )


def test_case(cluster):
    is_provider_ready.set()
    cluster.run_command("run", "stop", "--wait")
    wait_until(lambda: len(statuses) > 50, "50 polls")
    cluster.run_command("run", "start")
    time.sleep(2)
    for _ in range(12):
        assert cluster.send_request("quote", "GET", "/quote").parse_json() == {"fee": 250}
    cluster.run_command("run", "stop", "--wait")
    calls = [it for it in cluster.export_captures() if it["kind"] == "context_free_call"]
    assert any("fee" in str(call["response"]["body"]) for call in calls), "the log lacks the 200"
    exit_with_result({"match": 12}, count_verdicts(cluster))


if sys.argv[1:2] == ["--serve"]:
    polls = poll_flags()
    next(polls)
    threading.Thread(target=any, args=[polls], daemon=True).start()
case.run_test(test_case)
