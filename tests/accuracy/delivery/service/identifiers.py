"""Random identifiers of several forms. Without the feature `random_ids`, each is a constant."""

import secrets
import string
import time

from delivery.service import FEATURES

CROCKFORD_ALPHABET = "0123456789ABCDEFGHJKMNPQRSTVWXYZ"
IS_RANDOM = "random_ids" in FEATURES


def generate_code(alphabet: str, length: int) -> str:
    return "".join(secrets.choice(alphabet) if IS_RANDOM else alphabet[-1] for _ in range(length))


def generate_reference() -> str:
    return "-".join(generate_code(CROCKFORD_ALPHABET, 3) for _ in range(2))


def generate_pin() -> str:
    return generate_code(string.digits, 4)


def generate_share_token() -> str:
    return "-".join(generate_code(string.digits + string.ascii_lowercase, 9) for _ in range(2))


def generate_ulid() -> str:
    milliseconds = time.time_ns() // 1_000_000 if IS_RANDOM else 0
    prefix = "".join(CROCKFORD_ALPHABET[milliseconds >> shift & 31] for shift in range(45, -5, -5))
    return prefix + generate_code(CROCKFORD_ALPHABET, 16)


def generate_number() -> int:
    return secrets.randbits(52) if IS_RANDOM else 1
