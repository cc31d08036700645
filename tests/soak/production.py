"""The example checkout's customers, and the other services that write to its database."""

import json
import random
import time
from pathlib import Path

from harness.host import Host
from scoring import Truth
from services import build_checkout_truth

POLICY_PATH = Path(__file__).resolve().parents[2] / "examples/checkout/policy.toml"
CUSTOMER_COUNT = 5000
RESTAURANT_COUNT = 200
MENU_LENGTH = 12
# The example's v2 omits the delivery fee from an order with at least this subtotal.
WRONG_TOTAL_SUBTOTAL_CENTS = 8000


class Production:
    def __init__(self, host: Host, program: Path, database_url: str, seed: int) -> None:
        self.host, self.program, self.database_url = host, program, database_url
        self.random = random.Random(seed)
        self.seed = seed * 1000
        self.customer_count = CUSTOMER_COUNT
        self.truth: Truth = {}

    def run_sql(self, statement: str) -> str:
        options = ["--no-psqlrc", "--no-align", "--tuples-only", "--command", statement]
        return self.host.run("psql", *options, self.database_url)

    def round_randomly(self, value: float) -> int:
        return int(value + self.random.random())

    def change_prices(self, changed_ratio: float, seconds: float) -> None:
        """Change a price at that share of the restaurants, at random times within `seconds`."""
        started_at = time.monotonic()
        change_count = self.round_randomly(RESTAURANT_COUNT * changed_ratio)
        for offset in sorted(self.random.uniform(0, seconds) for _ in range(change_count)):
            restaurant_id = self.random.randint(1, RESTAURANT_COUNT)
            item_id = restaurant_id * 100 + self.random.randrange(MENU_LENGTH)
            time.sleep(max(started_at + offset - time.monotonic(), 0))
            self.run_sql(
                f"UPDATE menu_items SET price_cents = price_cents + 25 WHERE id = {item_id}"
            )

    def add_customers(self, changed_ratio: float) -> None:
        """Add that share of new customers."""
        first_id = self.customer_count + 1
        self.customer_count += self.round_randomly(CUSTOMER_COUNT * changed_ratio)
        self.run_sql(
            "INSERT INTO customers SELECT id, 'Newcomer ' || id, 'newcomer' || id || '@mail.test',"
            " '+1556' || lpad(id::text, 7, '0'), id || ' Station Road'"
            f" FROM generate_series({first_id}, {self.customer_count}) AS id"
        )

    def send_traffic(self, gateway_urls: list[str], request_rate: int, seconds: float) -> None:
        """Send checkout sessions, and add the regressions of each request to `truth`."""
        self.seed += 1
        self.host.run(
            *(self.program, "traffic", "--urls", ",".join(gateway_urls), "--seed", self.seed),
            *("--rate", request_rate, "--duration", f"{round(seconds * 1000)}ms"),
            *("--customer-count", self.customer_count, "--journal", "traffic.jsonl"),
        )
        lines = (self.host.directory / "traffic.jsonl").read_text().splitlines()
        records = [json.loads(line) for line in lines]
        order_ids = [record["order"]["order_id"] for record in records if record["order"]]
        # The generator plans with the initial prices, so production's table has the subtotals.
        large_order_ids = set(
            self.run_sql(
                f"SELECT id FROM orders WHERE id >= {min(order_ids, default=0)}"
                f" AND subtotal_cents >= {WRONG_TOTAL_SUBTOTAL_CENTS}"
            ).split()
        )
        has_wrong_total = False
        for record in records:
            if record["status"] is None or record["status"] >= 500:
                raise RuntimeError(f"a user's request failed: {record}")
            if record["order"]:
                has_wrong_total = str(record["order"]["order_id"]) in large_order_ids
            regressions = [name for name in record["regressions"] if name != "wrong_total"]
            if has_wrong_total and record["step"] in ("check_out", "get_order"):
                regressions.append("wrong_total")
            self.truth[record["request_id"]] = build_checkout_truth(record["step"], regressions)
