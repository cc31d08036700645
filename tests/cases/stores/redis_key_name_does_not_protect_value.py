"""STORE-14: a string's key name is not a field name, so a password or CVC is only tokenized,
and a special-category boolean is stored.

Trigger: one string for each attribute, as in `user:7:is_pregnant`. The templates are declared,
and no rule keeps a value.
--control: the attributes are fields of the hash `user:7`.
"""

from cluster import IS_CONTROL
from store_fixture import connect_redis, create_case, run_case
from user_cluster import HarnessError, exit_with_result

ATTRIBUTES = {"is_pregnant": "true", "password": "hunter2secret", "cvc": "737"}
case = create_case(
    "".join(
        f'redis."user:{{id}}{suffix}".keep = ["key.id"]\n'
        for suffix in ("", *(f":{name}" for name in ATTRIBUTES))
    ),
    has_redis=True,
)


def create_keys(_cluster):
    if IS_CONTROL:
        connect_redis().hset("user:7", mapping=ATTRIBUTES)
    else:
        connect_redis().mset({f"user:7:{name}": value for name, value in ATTRIBUTES.items()})


def test_case(cluster):
    paths = list(cluster.directory.glob("data/snapshots/*/data/shadowtee_stores/*"))
    if not paths:
        raise HarnessError("the generation has no Redis file")
    content = paths[0].read_bytes()
    print(content)
    exit_with_result(
        {"has_true": False, "has_redacted_password": True, "has_redacted_cvc": True},
        {
            "has_true": b"true" in content,
            "has_redacted_password": b"Redacted-0000" in content,
            "has_redacted_cvc": b"111" in content,
        },
    )


run_case(case, test_case, create_keys)
