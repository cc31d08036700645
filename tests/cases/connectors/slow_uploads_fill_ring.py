"""5,000 stalled uploads of 15 KB must not cause drops of other sessions' small requests."""

import http.client
import resource
import time

from stress_cluster import (
    PORT,
    configure_cluster,
    exit_with_result,
    get_json,
    send_request,
    start_cluster,
)

resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
configure_cluster(
    '[inbound."GET /a"]\n[inbound."POST /upload"]',
    """
def build_response(path): return {}
BaseHTTPRequestHandler.do_POST = lambda self: self.rfile.read(int(self.headers["content-length"]))""",
)
assert start_cluster("--no-run")
uploads = [http.client.HTTPConnection("127.0.0.1", PORT) for _ in range(5000)]
for index, upload in enumerate(uploads):
    upload.request(
        "POST",
        "/upload",
        b"a" * 15_000,
        {
            "content-length": "20000",
            "content-type": "text/plain",
            "x-customer-id": f"upload-{index}",
        },
    )
    time.sleep(0.003)  # Keeps production's accept queue from overflowing.
time.sleep(2)
for index in range(200):
    send_request("/a", index)
time.sleep(2)
ledger = get_json("ledger")["cluster"]
exit_with_result(
    ledger["saved"] == 200,
    f"saved {ledger['saved']} of 200 small requests; dropped {ledger['dropped']}",
)
