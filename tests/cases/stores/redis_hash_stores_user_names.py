"""RELAY-13: user names that are fields of a declared Redis hash are stored unmasked, without any `keep`.

Trigger: `votes:{id}` is a hash from a user name to a rating, and has an empty policy section.
--control: the key holds the same map as JSON.
"""

import json

from cluster import IS_CONTROL
from store_fixture import connect_redis, create_case, run_case
from user_cluster import exit_with_result

case = create_case('inbound."GET /votes" = {}\nredis."votes:{id}" = {}', has_redis=True)
RATINGS = {"margaret": 5, "morwenna_penhaligon": 4, "okonkwo": 1}


def write_keys(_cluster):
    if IS_CONTROL:
        connect_redis().set("votes:7", json.dumps(RATINGS))
    else:
        connect_redis().hset("votes:7", mapping=RATINGS)


def test_case(cluster):
    contents = [path.read_bytes() for path in cluster.directory.glob("data/**/*") if path.is_file()]
    snapshot = b"".join(content for content in contents if content.startswith(b"shadowtee redis"))
    assert b"votes:" in snapshot, "no snapshot file has the key"
    exit_with_result([], [name for name in RATINGS if name.encode() in snapshot])


run_case(case, test_case, write_keys)
