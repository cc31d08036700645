"""PROTOCOL-16, RELAY-2: a command that finds nothing in the copy is compared by what it would have done.

Needs redis-py, which .tools has.

Trigger: the copies lack every key. Each route has one command that then changes nothing, and v2 omits it. On two
further routes, v2 only has another spelling.
Expected: each omission is a mismatch, and the other spellings match.
"""

from cluster import get_label
from store_fixture import IS_REGRESSED, connect_redis, create_case, run_case
from user_cluster import HarnessError, exit_with_result

cache = connect_redis()
# The commands of v1 and of v2, each with KEY for its key.
OMISSIONS = {
    "capped_stream": (["XADD KEY MAXLEN ~ 5 1-1 a b"], ["XADD KEY 1-1 a b"]),
    "renewal": (["EXPIRE KEY 60", "HSET KEY a b"], ["HSET KEY a b"]),
    "persistence": (["HSET KEY a b", "PERSIST KEY"], ["HSET KEY a b"]),
    "replacement": (["SET KEY 0 XX", "INCR KEY"], ["INCR KEY"]),
    "set_pop": (["SPOP KEY"], []),
    "move": (["LMOVE KEY active LEFT RIGHT"], []),
    "multiple_pop": (["LMPOP 1 KEY LEFT"], []),
}
SPELLINGS = {
    "separate_trim": (["XADD KEY MAXLEN 5 1-1 a b"], ["XADD KEY 1-1 a b", "XTRIM KEY maxlen = 5"]),
    "plain_pop": (["ZMPOP 1 KEY MIN"], ["ZPOPMIN KEY"]),
}
ROUTES = OMISSIONS | SPELLINGS
case = create_case("".join(f'[inbound."POST /{route}"]\n' for route in ROUTES), has_redis=True)


def send_commands(route):
    for command in ROUTES[route][IS_REGRESSED]:
        cache.execute_command(*command.replace("KEY", route).split())
    return {}


for name in ROUTES:
    case.add_route(f"POST /{name}")(lambda _request, route=name: send_commands(route))


def test_case(cluster):
    for route in ROUTES:
        cluster.send_request(route, "POST", f"/{route}", {})
    if any(outcomes != {"match": 1} for outcomes in cluster.replay_traffic("v1").values()):
        raise HarnessError("the unchanged version does not match on every request")
    cluster.replay_traffic("v2")
    exit_with_result(
        {route: "mismatch" if route in OMISSIONS else "match" for route in ROUTES},
        {get_label(verdict): verdict["verdict"] for verdict in cluster.verdicts},
    )


run_case(case, test_case)
