"""The addresses and the requests that the clients, the service and the checker agree on."""

import json
import os

DATABASE_PORT, SERVICE_PORT, PROVIDER_PORT, PROXY_PORT = 5432, 3000, 4000, 8080
HOST_NAMES = [
    *(f"{role}-{number}" for role in ("log", "controller", "edge") for number in (1, 2, 3)),
    *("egress", "worker-1", "worker-2"),
]
# Only simulated machines have these. Their nodes are in no other node's configuration.
SPARE_NAMES = {"log": "log-4", "worker": "worker-3"}
# Only `--snapshot-method follow` has this machine.
SNAPSHOT_NAME = "snapshot"
# A custom parameter of production's database, which a snapshot does not copy.
PRODUCTION_PARAMETER = "fault_test.is_production"
# For separate machines: a JSON object with the IP address of `production` and of each host name.
ADDRESSES_VARIABLE = "FAULT_TEST_ADDRESSES"
ALL_ADDRESSES: dict[str, str] = json.loads(os.environ.get(ADDRESSES_VARIABLE, "null")) or {
    "production": "192.0.2.1",
    **{
        name: f"192.0.2.{10 + index}"
        for index, name in enumerate([*HOST_NAMES, *SPARE_NAMES.values(), SNAPSHOT_NAME])
    },
}
PRODUCTION_ADDRESS = ALL_ADDRESSES["production"]
ADDRESSES = {name: ALL_ADDRESSES[name] for name in HOST_NAMES}
GATEWAY_NAMES = ["edge-1", "edge-2", "edge-3"]
RECORDER_NAME = "egress"
# In place of a gateway's name: the client connects to the service itself.
NO_GATEWAY = "direct"

# A session sends one request for each letter, in this order. Its ID is `SESSION-LETTER`. A write
# appends the letter to the session's row, and every response has the row's value as `history`.
STEPS = "abcdefghijkl"
WRITE_STEPS = "abdfgik"
# This step also calls the provider.
CALL_STEP = "g"
# At these steps the candidate repeats `history` in a field that production lacks. The difference
# carries the candidate's own record out of the sandbox, whatever the comparison of `history` says.
DISCLOSING_STEPS = "ehl"
# With a change log, the candidate stores this value in `writer` at this step, the last write.
DIFFERING_STEP, DIFFERING_WRITER = "k", "candidate"

SENSITIVE_VALUES = {
    "name": "Zanzibarquux",
    "email": "ottoline.varnish@mail.test",
    "card_number": "4539148803436467",
    "password": "Tr0mboneMarmalade",
}


def list_writes(last_step: str) -> str:
    """Returns the `history` of a session that has sent every step through `last_step`."""
    return "".join(step for step in WRITE_STEPS if step <= last_step)
