"""STORE-12: under `keep = ["value.*"]`, a hash field with a pickle or compressed data enters
the snapshot unmasked.

Trigger: the field `data` is a pickle with a name and a password; the field `blob` is compressed
JSON with an email and a card number.
--control: both fields are plain JSON.
"""

import json
import pickle
import zlib

from cluster import IS_CONTROL
from store_fixture import connect_redis, create_case, run_case
from user_cluster import HarnessError, exit_with_result

PROFILE = {"first_name": "Ottoline", "password": "hunter2secret"}
PAYMENT = json.dumps(
    {"email": "morag.quill@example.com", "card_number": "4242424242424242"}
).encode()
COMPRESSED_PAYMENT = zlib.compress(PAYMENT)
case = create_case('redis."cart:{id}".keep = ["key.id", "value.*"]', has_redis=True)


def create_keys(_cluster):
    cache = connect_redis()
    cache.hset(
        "cart:1",
        mapping={
            "quantity": 2,
            "data": json.dumps(PROFILE) if IS_CONTROL else pickle.dumps(PROFILE),
        },
    )
    cache.hset(
        "cart:2", mapping={"quantity": 2, "blob": PAYMENT if IS_CONTROL else COMPRESSED_PAYMENT}
    )


def test_case(cluster):
    paths = list(cluster.directory.glob("data/snapshots/*/data/shadowtee_stores/*"))
    if not paths:
        raise HarnessError("the generation has no Redis file")
    content = paths[0].read_bytes()
    secrets = {
        "name": b"Ottoline",
        "password": b"hunter2secret",
        "card": b"4242424242424242",
        "compressed email and card": COMPRESSED_PAYMENT,
    }
    exit_with_result([], [name for name, secret in secrets.items() if secret in content])


run_case(case, test_case, create_keys)
