"""RELAY-14: a wildcard `keep` stores the password and the surname in a value of PHP's `serialize`.

Trigger: the policy keeps `value.*` of a hash, whose field `data` has PHP's serialization.
--control: the field has JSON.
"""

from cluster import IS_CONTROL
from store_fixture import connect_redis, create_case, run_case
from user_cluster import exit_with_result

case = create_case(
    'inbound."GET /cart" = {}\nredis."cart:{id}".keep = ["key.id", "value.*"]', has_redis=True
)
JSON_TEXT = '{"password": "hunter2y", "last_name": "Trelawny"}'
PHP_TEXT = 'a:2:{s:8:"password";s:8:"hunter2y";s:9:"last_name";s:8:"Trelawny";}'


def write_keys(_cluster):
    connect_redis().hset("cart:7", "data", JSON_TEXT if IS_CONTROL else PHP_TEXT)


def test_case(cluster):
    contents = [path.read_bytes() for path in cluster.directory.glob("data/**/*") if path.is_file()]
    snapshot = b"".join(content for content in contents if content.startswith(b"shadowtee redis"))
    assert b"cart:7" in snapshot, "no snapshot file has the key"
    exit_with_result([], [text for text in ("hunter2y", "Trelawny") if text.encode() in snapshot])


run_case(case, test_case, write_keys)
