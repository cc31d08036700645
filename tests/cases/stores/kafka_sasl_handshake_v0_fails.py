"""OUTSIDE-5: the Kafka sink offers SaslHandshake version 0, and closes the connection after it.

Trigger: kafka-python 2.0.2 with SASL PLAIN. It sends its token without a request header, as
version 0 specifies.
--control: the same client without SASL.
"""

import json
import os

from cluster import IS_CONTROL
from store_fixture import IS_REGRESSED, KAFKA_ADDRESS, count_outcomes, create_case, run_case
from user_cluster import HarnessError, exit_with_result

# isort: split
import kafka

ORDER_IDS = range(71000, 71004)
SASL_OPTIONS = {
    "security_protocol": "SASL_PLAINTEXT",
    "sasl_mechanism": "PLAIN",
    "sasl_plain_username": "app",
    "sasl_plain_password": "placeholder",
}
case = create_case('inbound."POST /orders".keep = ["body.total", "body.order_id"]', has_kafka=True)


@case.add_route("POST /orders")
def publish_order(request):
    order = request.parse_json()
    # Production has no broker in this script, and its response does not depend on one.
    if "SERVICE_VERSION" not in os.environ:
        return {}
    try:
        producer = kafka.KafkaProducer(
            bootstrap_servers=KAFKA_ADDRESS,
            api_version=(2, 5),
            max_block_ms=2000,
            **({} if IS_CONTROL else SASL_OPTIONS),
        )
        event = {**order, "total": order["total"] + IS_REGRESSED}
        producer.send("orders", json.dumps(event).encode()).get(5)
    except kafka.errors.KafkaError as error:
        print(f"cannot publish order {order['order_id']}: {error}")
    producer.close()
    return {}


def test_case(cluster):
    if kafka.__version__ != "2.0.2":
        raise HarnessError(f".tools has kafka-python {kafka.__version__}, not 2.0.2")
    for order_id in ORDER_IDS:
        cluster.send_request("order", "POST", "/orders", {"order_id": order_id, "total": 100})
    outcomes = count_outcomes(cluster.replay_traffic("v2"))
    print(f"report --check exited {cluster.run_gate()}")
    exit_with_result({"mismatch": len(ORDER_IDS)}, outcomes)


run_case(case, test_case)
