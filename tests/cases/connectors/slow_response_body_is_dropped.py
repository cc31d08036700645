"""A response whose body takes 15 s must be saved with the default `closing_lag`."""

import time

from stress_cluster import (
    configure_cluster,
    exit_with_result,
    get_json,
    send_request,
    start_cluster,
)

configure_cluster(
    '[inbound."GET /a"]',
    """
import socketserver
def build_response(path): return {}
write_bytes = socketserver._SocketWriter.write
socketserver._SocketWriter.write = lambda self, data: (time.sleep(15 if data == b"{}" else 0), write_bytes(self, data))[1]""",
)
assert start_cluster("--no-run")
send_request("/a")
time.sleep(2)
ledger = get_json("ledger")["cluster"]
exit_with_result(ledger["saved"] == 1, f"saved {ledger['saved']}, dropped {ledger['dropped']}")
