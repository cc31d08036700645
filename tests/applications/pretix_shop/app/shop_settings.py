"""Django's settings: pretix's own, and the regressions if `HAS_REGRESSIONS` is set."""

import os

from pretix.settings import *  # noqa: F403
from pretix.settings import INSTALLED_APPS

if os.environ.get("HAS_REGRESSIONS"):
    INSTALLED_APPS.append("regressions.RegressionsConfig")
