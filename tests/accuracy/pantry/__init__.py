"""A grocery shop on Flask, SQLAlchemy and the Stripe and Twilio SDKs.

`PANTRY_VERSION=v2` turns on the planted regressions, each marked `# Regression: NAME`, and some
refactorings that change no behaviour. The service knows nothing about shadowtee.
"""

import os

IS_V2 = os.environ.get("PANTRY_VERSION") == "v2"
