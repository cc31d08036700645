# The agent's `CPUWeight=idle` had no effect (DEPLOY-1)

- **Found by:** an independent tester (a model), as a lead.
- **Symptom:** `systemd --test` showed the agent alone in a slice with the default weight, so it competed equally with the gateway.
- **Cause:** systemd gives each template a slice of its own, and a weight is relative to the other units of the slice.
- **Fix:** The unit is in `system.slice`.
- **Not covered:** A gateway outside `system.slice`. The effect on latency is not measured.
- **Cost:** The weight applies to the control thread too. On a host without an idle core, settings arrive later and more copies are dropped.
- **Test:** `check_units` in `tests/deploy/units.py`.
