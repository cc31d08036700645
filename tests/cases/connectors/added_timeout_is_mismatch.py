"""TIMER-4: a candidate that adds a client timeout above the proxy's timeout is a mismatch.

Trigger: the provider stalls, and the recorder closes the call after 1 s. v2 adds a client timeout of
1.5 s, which never expires in production. Both versions answer with the same fallback.
--control: v2's timeout is 30 s.
"""

import contextlib
import http.client
import os
import time

from cluster import IS_CONTROL
from user_cluster import Case, exit_with_result

case = Case(
    'inbound."POST /quote".keep = ["response.status"]\noutbound."GET 127.0.0.1/rate" = {}',
)


@case.add_provider_route("GET /rate")
def get_rate(_request):
    time.sleep(20)
    return {}


@case.add_route("POST /quote")
def create_quote(request):
    timeout_seconds = (30 if IS_CONTROL else 1.5) if request.is_regressed else None
    port = int(os.environ["RECORDER_PORT"])
    connection = http.client.HTTPConnection("127.0.0.1", port, timeout=timeout_seconds)
    with contextlib.closing(connection):
        connection.request("GET", "/rate", headers={"baggage": request.headers["baggage"]})
        try:
            connection.getresponse()
        except OSError:
            return {"status": "estimated"}
    return {"status": "exact"}


def test_case(cluster):
    config_path, section = cluster.directory / "shadowtee.toml", "recorder.provider = { "
    config_path.write_text(
        config_path.read_text().replace(section, f'{section}proxy.stream_timeout = "1s", ')
    )
    cluster.start_shadow_or_exit()
    for _ in range(10):
        cluster.send_request("quote", "POST", "/quote", {})
    outcomes = cluster.replay_traffic("v2")["quote"]
    print(cluster.run_command("report", "--check"))
    exit_with_result({"match": 10, "gate": 0}, {**outcomes, "gate": cluster.run_gate()})


case.run_test(test_case, starts_shadow=False)
