"""CLIENT-11: a Redis replica whose link is down gives an empty snapshot, and a regression passes.

Trigger:  `source_url` names a replica, as in docs/redis.md. It has restarted and cannot reach its
          primary. v2 is wrong whenever a price comes from the cache, as it always does in production.
Expected: the snapshot fails, as for a PostgreSQL standby that is not streaming, or the gate fails.
Actual:   the snapshot is empty, without a warning. Every request misses the cache and matches, and
          the gate passes.
Cause:    `connect` (snapshot/src/redis.rs) reads `INFO cluster`, and not `master_link_status`.

With --control, the replica reaches its primary.
"""

from case_support import allocate_port, exit_with_summary
from cluster import IS_CONTROL, is_listening, wait_until
from store_fixture import (
    IS_REGRESSED,
    REDIS_PORT,
    REDIS_PROGRAM,
    connect_redis,
    count_outcomes,
    create_case,
)
from user_cluster import exit_with_result

# isort: split
import redis

REPLICA_PORT, ITEM_IDS = 6380, range(100, 112)
case = create_case(
    has_redis=True,
    policy="""
inbound."GET /prices/{item_id}".keep = ["path.item_id", "response.cents"]
redis."price:{item_id}".keep = ["key.item_id", "value"]
""",
    settings={
        "replay.candidate": '"v2"',
        "database.redis.cache.source_url": f'"redis://127.0.0.1:{REPLICA_PORT}"',
    },
)


@case.add_route("GET /prices/{item_id}")
def get_price(request):
    item_id = int(request.path_parameters["item_id"])
    if cached := connect_redis().get(f"price:{item_id}"):
        return {"cents": int(cached) * (100 if IS_REGRESSED else 1)}
    connect_redis().set(f"price:{item_id}", 5 * item_id, ex=3600)
    return {"cents": 5 * item_id}


def start_redis(cluster, port, *arguments):
    options = ["--save", "", "--logfile", "/dev/null", "--repl-diskless-sync-delay", "0"]
    cluster.start_process([REDIS_PROGRAM, "--port", str(port), *options, *arguments])
    wait_until(lambda: is_listening(port), f"Redis on port {port}")


def test_case(cluster):
    start_redis(cluster, REDIS_PORT)
    connect_redis().mset({f"price:{item_id}": 5 * item_id for item_id in ITEM_IDS})
    primary_port = REDIS_PORT if IS_CONTROL else allocate_port()
    start_redis(cluster, REPLICA_PORT, "--replicaof", "127.0.0.1", str(primary_port))
    if IS_CONTROL:
        replica = redis.Redis(host="127.0.0.1", port=REPLICA_PORT)
        wait_until(lambda: replica.info()["master_link_status"] == "up", "the replica's link")
    if error_output := cluster.start_shadow():
        exit_with_summary(True, f"shadowtee up refused: {error_output.strip()[-300:]}")
    for item_id in ITEM_IDS:
        cluster.send_request("read", "GET", f"/prices/{item_id}")
    print(count_outcomes(cluster.replay_traffic("v2")))
    print(f"status exits with {cluster.run_process('status').returncode}")
    exit_with_result({"gate_exit_status": 1}, {"gate_exit_status": cluster.run_gate()})


case.run_test(test_case, starts_shadow=False)
