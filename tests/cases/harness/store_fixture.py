"""Adds Valkey, a Kafka sink and the client libraries of .tools to user_cluster.py."""

import collections
import glob
import json
import os
import sys
from pathlib import Path

import cluster
from user_cluster import Case, HarnessError

TOOLS_DIRECTORY = Path(os.environ.get("CASE_TOOLS_DIRECTORY") or Path(".tools").resolve())
SITE_PACKAGES = glob.glob(f"{TOOLS_DIRECTORY}/python/lib/python3*/site-packages")[0]
sys.path.append(SITE_PACKAGES)


REDIS_PORT, KAFKA_ADDRESS = 6379, "kafka.internal:9092"
REDIS_PROGRAM = os.environ.get("REDIS_SERVER", f"{TOOLS_DIRECTORY}/valkey/bin/valkey-server")
IS_SERVICE = sys.argv[1:2] == ["--serve"]
IS_REGRESSED = os.environ.get("SERVICE_VERSION") == "v2"


def create_case(
    policy, has_redis=False, has_kafka=False, settings=None, environment=None, **options
):
    store_settings = {}
    if has_redis:
        store_settings |= {
            "database.redis.cache.source_url": f'"redis://127.0.0.1:{REDIS_PORT}"',
            "database.redis.cache.addresses": f'["127.0.0.1:{REDIS_PORT}"]',
            "database.redis.cache.program": json.dumps(REDIS_PROGRAM),
        }
    if has_kafka:
        store_settings["egress.kafka.bus.addresses"] = json.dumps([KAFKA_ADDRESS])
    environment = {
        "REDIS_SERVER": REDIS_PROGRAM,
        "CASE_TOOLS_DIRECTORY": str(TOOLS_DIRECTORY),
        **(environment or {}),
    }
    case = Case(
        policy,
        settings=store_settings | (settings or {}),
        environment=environment,
        mounts=[SITE_PACKAGES],
        **options,
    )
    case.has_redis = has_redis
    return case


def connect_redis(**options):
    import redis

    return redis.Redis(port=REDIS_PORT, host="127.0.0.1", **{"decode_responses": True, **options})


def create_producer(**settings):
    """Return a confluent-kafka producer. Production's publishes to PRODUCTION_KAFKA_ADDRESS, or
    to a mock cluster of its own."""
    from confluent_kafka import Producer

    is_sandboxed = "SERVICE_VERSION" in os.environ
    address = KAFKA_ADDRESS if is_sandboxed else os.environ.get("PRODUCTION_KAFKA_ADDRESS")
    target = {"bootstrap.servers": address} if address else {"test.mock.num.brokers": 1}
    return Producer(
        {
            **target,
            "log_level": 0,
            **{name.replace("_", "."): value for name, value in settings.items()},
        }
    )


def run_case(case, test_function, prepare_production=None):
    """Like `Case.run_test`. `prepare_production` gets the `Cluster` before `shadowtee up` takes
    its snapshot."""

    def start_and_test(running_cluster):
        if case.has_redis:
            running_cluster.start_process(
                [REDIS_PROGRAM, "--port", str(REDIS_PORT), "--save", "", "--logfile", "/dev/null"]
            )
            cluster.wait_until(lambda: cluster.is_listening(REDIS_PORT), "production's Redis")
        if prepare_production:
            prepare_production(running_cluster)
        if error_output := running_cluster.start_shadow():
            raise HarnessError(f"shadowtee up failed: {error_output.strip()}")
        test_function(running_cluster)

    case.run_test(start_and_test, starts_shadow=False)


def count_outcomes(outcomes):
    return dict(sum(outcomes.values(), collections.Counter()))
