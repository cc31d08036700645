"""Creates an event, API tokens and a webhook, and prints the tokens as JSON.

Usage: seed.py WEBHOOK_URL TOKEN_COUNT
"""

import datetime
import json
import sys

import django
from django.utils.timezone import now
from django_scopes import scopes_disabled

PRICES = {"Standard": 29, "Reduced": 19, "Premium": 79}
WEBHOOK_ACTIONS = ["order.placed", "order.paid", "order.canceled", "checkin"]


def create_event(webhook_url: str, token_count: int) -> list[str]:
    from pretix.api.models import WebHook
    from pretix.base.models import Organizer
    from pretix.base.settings import GlobalSettingsObject

    GlobalSettingsObject().settings.update_check_perform = False
    organizer = Organizer.objects.create(name="Riverside Hall", slug="riverside")
    start_time = now() + datetime.timedelta(days=40)
    event = organizer.events.create(
        name="Spring Concert", slug="spring", currency="EUR", date_from=start_time, live=True
    )
    event.set_defaults()
    event.settings.payment_manual__enabled = True
    event.settings.invoice_generate = "False"
    event.settings.mail_attach_tickets = False
    tax_rule = event.tax_rules.create(name="VAT", rate=19, price_includes_tax=True)
    items = [
        event.items.create(name=name, default_price=price, admission=True, tax_rule=tax_rule)
        for name, price in PRICES.items()
    ]
    event.quotas.create(name="Hall", size=1_000_000).items.set(items)
    event.checkin_lists.create(name="Door", all_products=True)
    team = organizer.teams.create(
        name="API", all_events=True, all_event_permissions=True, all_organizer_permissions=True
    )
    webhook = WebHook.objects.create(organizer=organizer, target_url=webhook_url, all_events=True)
    for action in WEBHOOK_ACTIONS:
        webhook.listeners.create(action_type=f"pretix.event.{action}")
    return [team.tokens.create(name=f"client{index}").token for index in range(token_count)]


django.setup()
with scopes_disabled():
    print(json.dumps(create_event(sys.argv[1], int(sys.argv[2]))))
