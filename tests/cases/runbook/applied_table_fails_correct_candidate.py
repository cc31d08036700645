"""ONBOARD-5: once production has applied a migration that adds and backfills a table, the correct candidate is blamed.

It is `applied_migration_fails_correct_candidate.py --table`. The policy has no rule for the new foreign key, so the
candidate finds no row for a kept key.
"""

import os
import sys
from pathlib import Path

script = Path(__file__).with_name("applied_migration_fails_correct_candidate.py")
os.execv(sys.executable, [sys.executable, "-B", str(script), "--table", *sys.argv[1:]])
