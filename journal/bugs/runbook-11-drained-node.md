# A log node that was down at its removal kept the generations (RUNBOOK-11)

- **Found by:** a tester (a model), on the operator's tools.
- **Symptom:** It deleted its entries and kept every block.
- **Cause:** It needs a listing from each voter, and asked only the nodes of its old configuration and membership.
- **Fix:** It asks the voters that the leader names.
- **Tests:** `runbook/drained_node_keeps_generations.py`.
- **Cost:** One more listing a second on a former member, until it has no block.
