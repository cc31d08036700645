"""The HMACs that the service and its providers exchange."""

import hmac


def sign_body(secret: str, body: bytes) -> str:
    return hmac.new(secret.encode(), body, "sha256").hexdigest()


def sign_webhook(secret: str, timestamp: int, body: bytes) -> str:
    """Return the `Stripe-Signature` header of `body`."""
    return f"t={timestamp},v1={sign_body(secret, b'%d.%b' % (timestamp, body))}"
