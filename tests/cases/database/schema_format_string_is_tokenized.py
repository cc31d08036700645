"""TOKEN-5: the snapshot tokenizes the `s` of `%s@` in a function, which then always fails.

Trigger: a function has `format('order-%s@replies.example.com', id)`.
--control: the format string has no `@`.
"""

from cluster import IS_CONTROL
from user_cluster import Case, exit_with_result

SEPARATOR = "." if IS_CONTROL else "@"
case = Case(
    'inbound."PUT /orders/{id}".keep = ["path.id"]\ntable.orders.keep = ["id"]',
    schema=f"""
CREATE TABLE orders (id int PRIMARY KEY, reply_to text);
CREATE FUNCTION set_reply_address() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN NEW.reply_to := format('order-%s{SEPARATOR}replies.example.com', NEW.id); RETURN NEW; END $$;
CREATE TRIGGER reply_address BEFORE INSERT ON orders FOR EACH ROW EXECUTE FUNCTION set_reply_address();
""",
)


@case.add_route("PUT /orders/{id}")
def create_order(request):
    request.execute_sql("INSERT INTO orders VALUES (%s)", request.path_parameters["id"])
    return {}


def test_case(cluster):
    for order_id in range(100, 112):
        assert cluster.send_request("order", "PUT", f"/orders/{order_id}", {}).status == 200
    actual = [dict(cluster.replay_traffic("v1")["order"]), cluster.run_gate()]
    exit_with_result([{"match": 12}, 0], actual)


case.run_test(test_case)
