"""Production's own record of the requests that the regressed version would handle differently.

Each regression is a branch on `reach_regression`. Production evaluates the same condition on its
own rows and clock, so the record is independent of shadowtee.
"""

import json
import os

from flask import g, request

from delivery.service import IS_REGRESSED

# Only production has a journal.
JOURNAL_PATH = os.environ.get("JOURNAL_PATH")


def record_regression(name: str) -> None:
    g.setdefault("regressions", set()).add(name)


def reach_regression(name: str) -> bool:
    """Record that regression `name` changes this request, and return whether this build has it."""
    record_regression(name)
    return IS_REGRESSED


def record_tag(name: str) -> None:
    """Record a circumstance that is shown with a wrong verdict, and has no effect on the score."""
    g.setdefault("tags", set()).add(name)


def write_record() -> None:
    record = {name: sorted(g.get(name, ())) for name in ("regressions", "tags")}
    if JOURNAL_PATH and any(record.values()):
        line = json.dumps(record | {"request_id": request.headers["x-request-id"]})
        # Each process appends a line with one write.
        with open(JOURNAL_PATH, "ab", buffering=0) as journal:
            journal.write(f"{line}\n".encode())
