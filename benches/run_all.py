"""Runs every benchmark that has a target, and merges the JSON objects on their last lines."""

import json
import subprocess
import sys

COMMANDS = [
    ["cargo", "bench", "--locked", "--package", "shadowtee-tee", "--bench", "copy"],
    ["cargo", "bench", "--locked", "--package", "shadowtee-tee", "--bench", "shedding"],
    ["make", "--silent", "bench-gateway"],
    ["cargo", "bench", "--locked", "-p", "shadowtee", "--bench", "capture_path", "--", "agent"],
    ["cargo", "bench", "--locked", "-p", "shadowtee", "--bench", "capture_path", "--", "log"],
    ["cargo", "bench", "--locked", "-p", "shadowtee", "--bench", "replay"],
]


def main() -> None:
    figures: dict[str, object] = {}
    for command in COMMANDS:
        output = subprocess.run(command, stdout=subprocess.PIPE, text=True, check=True).stdout
        print(output, file=sys.stderr)
        figures |= json.loads(output.splitlines()[-1])
    print(json.dumps(figures))


if __name__ == "__main__":
    main()
