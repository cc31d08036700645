"""JSON Lines files, in which each process records what it saw."""

import json
import time
from pathlib import Path
from typing import Any

from promises.shop.service import abbreviate_photos

Json = dict[str, Any]


def append_record(path: Path, **fields: Any) -> None:
    with path.open("a") as file:
        file.write(abbreviate_photos(json.dumps({"time": time.time(), **fields})) + "\n")


def parse_records(text: str) -> list[Json]:
    return [json.loads(line) for line in text.splitlines()]


def read_records(directory: Path, name: str) -> list[Json]:
    """Returns the records of every file that matches `name` under `directory`."""
    paths = sorted(directory.rglob(name))
    return [record for path in paths for record in parse_records(path.read_text())]
