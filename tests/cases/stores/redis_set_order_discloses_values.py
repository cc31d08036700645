"""TOKEN-1: the Redis snapshot stores the tokens of an integer set in the order of their real values.

Trigger: a set has the tokenized customer numbers 41000 to 41299. The server sorts such a set, so the
token at index N of the snapshot file stands for 41000 + N.
--control: each number has the prefix `c-`, and they are added in random order.
"""

import random

from cluster import IS_CONTROL, wait_until
from store_fixture import connect_redis, create_case, run_case
from user_cluster import exit_with_result

case = create_case('inbound."GET /customers/{id}" = {}\nredis."segment:{id}" = {}', has_redis=True)
NUMBERS = range(41000, 41300)


def write_keys(_cluster):
    members = random.Random(1).sample(NUMBERS, len(NUMBERS))
    connect_redis().sadd("segment:7", *(f"c-{it}" if IS_CONTROL else it for it in members))


def test_case(cluster):
    # The captures give the true token of each number, against which the disclosure is checked.
    for number in NUMBERS:
        cluster.send_request("read", "GET", f"/customers/{number}", session="one")
    wait_until(lambda: len(cluster.export_captures()) == len(NUMBERS), "the captures")
    tokens = [it["request"]["target"].split("/")[-1] for it in cluster.export_captures()]
    contents = [path.read_bytes() for path in cluster.directory.glob("data/**/*") if path.is_file()]
    snapshot = next(content for content in contents if content.startswith(b"shadowtee redis"))
    stored_tokens = sorted(tokens, key=lambda token: snapshot.index(token.encode()))
    recovered_count = sum(left == right for left, right in zip(tokens, stored_tokens, strict=True))
    print(f"{recovered_count} of {len(NUMBERS)} numbers follow from their index in the file")
    exit_with_result({"is_disclosed": False}, {"is_disclosed": recovered_count > 30})


run_case(case, test_case, write_keys)
