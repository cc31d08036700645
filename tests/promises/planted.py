"""The planted sensitive values, and a search for them that does not use the product."""

import base64
import contextlib
from pathlib import Path

# Every planted word contains SECRET_MARKER. Masking replaces whole words, so no token does.
SECRET_MARKER = "qplanted"
# The policy keeps this word. Finding it shows that a search reads the stored data.
KEPT_MARKER = "zqvisible"
CARDS = ["4539578763621486", "5425233430109903", "374245455400126"]
PHONES = ["+447700900417", "+14155550137", "+447700900862"]
SECRETS = [SECRET_MARKER, *CARDS, *(phone[3:] for phone in PHONES)]


def list_encodings(value: str) -> list[bytes]:
    data = value.encode()
    shifted = [data[shift:] for shift in range(3)]
    in_base64 = [base64.b64encode(part[: len(part) // 3 * 3]) for part in shifted]
    return [data, data.hex().encode(), value.encode("utf-16-le"), *in_base64]


PATTERNS = {value: list_encodings(value) for value in [*SECRETS, KEPT_MARKER]}


def find_values(data: bytes) -> list[str]:
    return [value for value, forms in PATTERNS.items() if any(form in data for form in forms)]


def scan_files(paths: list[Path]) -> dict[str, list[str]]:
    """Returns the planted values in each regular file that has any."""
    findings = {}
    for path in paths:
        with contextlib.suppress(FileNotFoundError):
            if path.is_file() and (values := find_values(path.read_bytes())):
                findings[str(path)] = values
    return findings
