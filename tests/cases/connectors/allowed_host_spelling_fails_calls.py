"""RELAY-12: a recorder starts with an `allowed_hosts` entry that can never match, and refuses every call.

Trigger: the entry has a port, is a URL as in `egress.origins`, or starts with a dot as in NO_PROXY.
Expected: the call passes, or the recorder does not start.
--control: the entry is the bare host.
"""

import contextlib
import http.client
import subprocess
import threading

from cluster import create_server
from proxy_fixture import IS_CONTROL, allocate_port, run_test


def test_case(fixture):
    hosts_path = fixture.write_file("hosts", "127.0.0.1 localhost api.pay.test\n")
    subprocess.run(["mount", "--bind", hosts_path, "/etc/hosts"], check=True)
    provider_port = allocate_port()
    provider = create_server(provider_port, {"GET /rates": lambda _request: {}})
    threading.Thread(target=provider.serve_forever, daemon=True).start()
    authority, failures = f"api.pay.test:{provider_port}", {}
    entries = ["api.pay.test"] if IS_CONTROL else [authority, f"http://{authority}", ".pay.test"]
    for entry in entries:
        try:
            port, _ = fixture.start_proxy("recorder", None, f'forward.allowed_hosts = ["{entry}"]')
        except TimeoutError:
            assert "allowed_hosts" in fixture.read_proxy_log(), "the error lacks `allowed_hosts`"
            continue
        with contextlib.closing(http.client.HTTPConnection("127.0.0.1", port)) as connection:
            connection.request("GET", f"http://{authority}/rates")
            if (status := connection.getresponse().status) != 200:
                failures[entry] = status
    print(fixture.read_proxy_log())
    return not failures, "no failed call", failures


run_test(test_case)
