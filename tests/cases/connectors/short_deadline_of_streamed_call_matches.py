"""RELAY-15: a total timeout far below a call's duration matches if the provider streams its body.

Trigger: the provider sends its head at once and its events for 3 s. v2 lowers aiohttp's total
timeout from 30 s to 1 s, so each of its calls would fail in production. `closing_lag` has its default.
--control: the provider waits for 3 s before its head.
"""

import asyncio
import os
import time

from cluster import IS_CONTROL, Response
from store_fixture import create_case
from user_cluster import exit_with_result

case = create_case(
    'inbound."POST /summary".keep = ["response.event_count"]\n'
    'outbound."POST 127.0.0.1/events" = {}',
    settings={"storage.closing_lag": '"10s"'},
)


@case.add_provider_route("POST /events")
def stream_events(_request):
    def generate_events():
        for _ in range(15):
            yield b'data: {"text": "word"}\n\n'
            time.sleep(0 if IS_CONTROL else 0.2)

    time.sleep(3 if IS_CONTROL else 0)
    return Response(generate_events(), headers={"content-type": "text/event-stream"})


async def fetch_events(request):
    import aiohttp

    timeout = aiohttp.ClientTimeout(total=1 if request.is_regressed else 30)
    url = f"http://127.0.0.1:{os.environ['RECORDER_PORT']}/events"
    async with (
        aiohttp.ClientSession(timeout=timeout) as session,
        session.post(url, json={}, headers={"baggage": request.headers["baggage"]}) as response,
    ):
        return await response.read()


@case.add_route("POST /summary")
def create_summary(request):
    return {"event_count": asyncio.run(fetch_events(request)).count(b"data:")}


def test_case(cluster):
    for _ in range(10):
        assert cluster.send_request("summary", "POST", "/summary", {}).status == 200
    assert cluster.replay_traffic("v1")["summary"] == {"match": 10}, "v1 does not match"
    has_mismatch = cluster.replay_traffic("v2")["summary"]["mismatch"] > 0
    exit_with_result(
        {"has_mismatch": True, "gate_exit_status": 1},
        {"has_mismatch": has_mismatch, "gate_exit_status": cluster.run_gate()},
    )


case.run_test(test_case)
