"""Plants the regressions of `pretix_shop.traffic.REGRESSIONS` in the web server and the worker."""

import json
from typing import Any

from django.apps import AppConfig
from django.db.models.signals import pre_save


def mark_checkin_as_forced(instance: Any, **_: Any) -> None:
    if instance.position and instance.position.price > 50:
        instance.force_sent = True


def mark_webhook_as_failed(instance: Any, **_: Any) -> None:
    if json.loads(instance.payload)["action"] == "pretix.event.order.canceled":
        instance.success = False


class RegressionsConfig(AppConfig):
    name = "regressions"
    path = "/tmp"

    def ready(self) -> None:
        from pretix.api import webhooks
        from pretix.api.models import WebHookCall
        from pretix.api.views.item import QuotaViewSet
        from pretix.base.models import Checkin

        pre_save.connect(mark_checkin_as_forced, sender=Checkin)
        pre_save.connect(mark_webhook_as_failed, sender=WebHookCall)
        event_class = webhooks.ParametrizedOrderWebhookEvent
        build_payload, finalize_response = event_class.build_payload, QuotaViewSet.finalize_response

        def build_wrong_payload(event: Any, log_entry: Any) -> Any:
            payload = build_payload(event, log_entry)
            if log_entry.action_type == "pretix.event.order.paid":
                payload["event"] = payload["organizer"]
            return payload

        def finalize_wrong_response(view: Any, request: Any, response: Any, **options: Any) -> Any:
            if view.action == "availability":
                response.data["available_number"] += 1
            return finalize_response(view, request, response, **options)

        event_class.build_payload = build_wrong_payload
        QuotaViewSet.finalize_response = finalize_wrong_response
