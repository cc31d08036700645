"""The behaviours that make a service hard to shadow. Each can be switched separately."""

FEATURES = {
    "background_tasks": "a task writes rows and sends a message 150 ms after the response",
    "baggage": "outbound calls carry the request's baggage header",
    "cache": "each process caches menus for 2 s",
    "clock_rules": "opening hours, happy hour and a free cancellation period",
    "concurrency": "the regressed candidate has a data race",
    "cookie_rotation": "a login replaces the session cookie",
    "direct_writers": "dispatch, stock, pricing and support programs write to the database",
    "double_submit": "a second checkout is sent during the first, and answers before it",
    "hashed_tokens": "the database has only the SHA-256 of each session cookie",
    "hot_counters": "a checkout takes a ticket number and decrements stock levels",
    "masked_order": "a response is sorted by a tokenized column",
    "migration": "both candidates add a column, which they write and read",
    "poller": "a thread in each process publishes the outbox, without baggage",
    "processes": "the service has several worker processes",
    "random_choice": "the home page has a random banner",
    "random_ids": "references, PINs, ULIDs, 52-bit numbers and share tokens are random",
    "random_provider": "a message goes to one of two providers, chosen at random",
    "set_order": "a response lists a set in the interpreter's hash order",
    "signature_setting": "the policy declares the webhooks' signature",
    "signatures": "webhooks have an HMAC over a timestamp and a body with personal data",
    "staff": "kitchens and couriers move the customers' orders on",
    "webhooks": "an order is paid only once the provider's webhook has arrived",
}
# `pantry` covers hashed tokens by default.
DEFAULT_FEATURES = frozenset(FEATURES) - {"hashed_tokens"}
