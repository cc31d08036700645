"""The planted regressions, and the field that a mismatch must name for each."""

from collections.abc import Set

# The only `GET` route that calls out.
QUOTE_ROUTE = "GET /restaurants/{restaurant_id}/quote"
CONCURRENCY_ROUTE = "GET /search"
REFUSED_HOST = "features.vendor.test"

# Each regression's pattern over `CHANNEL FIELD`, and the features without which it cannot occur.
REGRESSIONS = {
    # A checkout is idempotent, so a state that has its own commit gives the right response.
    "wrong_stock": (r"rows menu_items\.stock", {"hot_counters"}),
    # The candidate's transactions are a subset of production's.
    "omitted_transaction": (r"rows ledger_entries\b.*", set()),
    # Production's rows lack the column, so only the session's own write triggers it.
    "misread_new_column": (r"response body\.(orders\[\]\.)?preparation_minutes", {"migration"}),
    # The session's later requests must see the wrong value.
    "wrong_dropoff": (r"response body\.(orders\[\]\.)?dropoff|rows orders\.dropoff", set()),
    # These need another actor's write.
    "courier_vehicle_missing": (r"response body\.courier\.vehicle", {"staff"}),
    "credit_in_wrong_unit": (r"response body\.credit_cents", {"direct_writers"}),
    "sold_out_status": (r"response status", {"hot_counters"}),
    "tip_not_paid_out": (r"calls POST \S+/v1/transfers body\.amount_cents", {"staff"}),
    # These need production's time: the service's, the database's, and the age of a row.
    "wrong_happy_hour_fee": (r"response body\.delivery_fee_cents", {"clock_rules"}),
    "open_while_closed": (r"response body\.is_open", {"clock_rules"}),
    "late_cancellation_is_free": (r"calls POST \S+/v1/refunds body\.amount_cents", {"clock_rules"}),
    "wrong_late_row": (r"rows loyalty_entries\.points", {"background_tasks"}),
    "wrong_outbox_event": (r"rows outbox\.payload\.amount_cents", {"webhooks"}),
    "signature_not_checked": (r"response status", {"webhooks", "signatures"}),
    # In these fields the control differs from production too.
    "wrong_signing_key": (r"calls POST \S+/v1/tickets headers\.x-signature", {"staff"}),
    "undefined_token": (r"response body\.share_token", {"random_ids"}),
    "undefined_banner": (r"response body\.banner", {"random_choice"}),
    "reversed_addresses": (r"response body\.addresses\b.*", {"masked_order"}),
    # Neither connection is HTTP. The candidate also makes the first one when it starts.
    "refused_port": (r".*127\.0\.0\.1:{refused_port}\b.*", set()),
    "refused_host": (rf".*{REFUSED_HOST}.*", set()),
}

# Where the data race, or a wrong row of another session, can show in the regressed candidate.
OPTIONAL_FIELDS = {
    CONCURRENCY_ROUTE: r"response body\.language",
    "GET /orders": r"response body\.orders\[\]\.(dropoff|preparation_minutes)",
    "GET /courier/jobs": r"response body\.jobs\[\]\.dropoff",
    "GET /kitchen/stock": r"response body\.items\[\]\.stock",
}


def select_regressions(features: Set[str], refused_port: int) -> dict[str, str]:
    """Return the field pattern of each regression that can occur with `features`."""
    return {
        name: pattern.format(refused_port=refused_port)
        for name, (pattern, required_features) in REGRESSIONS.items()
        if required_features <= features
    }
