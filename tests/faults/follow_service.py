"""The service in the sandboxes of a run with a change log. It takes `service.py`'s role argument.

A branch's rows are production's, so `history` alone cannot show that a shadow write was kept. This
candidate therefore writes one column differently, and discloses that column and the row's origin.
"""

import sys
from typing import Any

from psycopg import pq

from faults import service, workload
from faults.wire import Message

# A sandbox's sequences start at 1,000,000,000, so a row with a lower ID is production's.
DISCLOSE_STATEMENT = b"""
    SELECT history || ' ' || (id < 1000000000) || ' ' || writer
    FROM histories WHERE customer = $1"""
DIFFERING_STATEMENT = service.WRITE_STATEMENT.replace(
    b"current_setting('application_name')", f"'{workload.DIFFERING_WRITER}'".encode()
)


class FollowService(service.Service):
    def prepare_connection(self, database: pq.abc.PGconn) -> None:
        super().prepare_connection(database)
        database.prepare(b"disclose", DISCLOSE_STATEMENT)
        database.prepare(b"write_differently", DIFFERING_STATEMENT)
        statement = f"SELECT current_setting('{workload.PRODUCTION_PARAMETER}', true)"
        # A state is accepted only if the control writes production's row. A connection that
        # reaches production's database keeps the name `shadow`, which P2 looks for.
        if database.exec_(statement.encode()).get_value(0, 0) != b"on":
            database.exec_(b"SET application_name = production")

    def write_history(self, customer: str, step: str, email: str) -> str:
        if self.role == "candidate" and step == workload.DIFFERING_STEP:
            return self.query_history(b"write_differently", customer, step, email)
        return super().write_history(customer, step, email)

    def handle_request(self, request: Message) -> dict[str, Any]:
        response = super().handle_request(request)
        if "disclosed" in response:
            customer = request.headers["x-customer-id"]
            response["disclosed"] = self.query_history(b"disclose", customer)
        return response


if __name__ == "__main__":
    service.main(sys.argv[1], FollowService)
