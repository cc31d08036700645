"""L2: a saved range has no states after the snapshot node's disk is lost.

Trigger:  Another writer changes each account before it is read, and a log node loses its disk
          meanwhile. Then the snapshot node, the worker and a second log node lose theirs, and only
          the worker returns.
Expected: A replay of the range has production's rows for every request.
Actual:   No request gets a verdict.
Cause:    Only the snapshot node had the generation and its change log.
Control:  No node fails.
"""

from state_loss import check_states_after_losses, create_case

create_case({}).run_test(check_states_after_losses)
