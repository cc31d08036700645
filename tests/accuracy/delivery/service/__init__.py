"""The order service, on Flask, gunicorn and psycopg.

`VERSION` is `production`, `unchanged` or `regressed`. Both candidates have the migration, and
`unchanged` behaves as `production` does.
"""

import os

VERSION = os.environ["VERSION"]
FEATURES = frozenset(os.environ["FEATURES"].split())
IS_REGRESSED = VERSION == "regressed"
IS_MIGRATED = VERSION != "production" and "migration" in FEATURES
