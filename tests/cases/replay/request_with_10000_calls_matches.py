"""Identical versions must match on a request that makes 10,000 recorded calls, within a `request_timeout` of 5 minutes."""

import time

from stress_cluster import (
    PORT,
    configure_cluster,
    exit_with_result,
    get_json,
    run_shadowtee,
    send_request,
    start_cluster,
)

configure_cluster(
    '[inbound."GET /fanout"]\n[outbound."GET /provider/{id}"]\nkeep = ["path.id"]',
    f"""
import concurrent.futures, inspect, urllib.request
def build_response(path):
    if path == "/fanout":
        headers = {{"baggage": inspect.currentframe().f_back.f_locals["self"].headers["baggage"]}}
        def call_provider(index): urllib.request.urlopen(urllib.request.Request(f"http://127.0.0.1:{PORT + 6}/provider/{{index}}", headers=headers)).read()
        list(concurrent.futures.ThreadPoolExecutor(8).map(call_provider, range(10000)))
    return {{}}""",
    extra_sections=f"""[recorder.provider]
listen = "127.0.0.1:{PORT + 6}"
upstream = "http://127.0.0.1:{PORT + 1}"
agent = "local"
[egress]
origins = ["http://127.0.0.1:{PORT + 6}"]""",
    settings={"replay.request_timeout": '"5m"'},
)
assert start_cluster()
start_time = time.time()
send_request("/fanout")
production_seconds = time.time() - start_time
run_shadowtee("run", "stop", "--wait", check=True)
report = get_json("report")
exit_with_result(
    report["verdicts"]["match"] == 1,
    f"production took {production_seconds:.0f} s; {report['verdicts']}, {report['inconclusive_reasons']}",
)
