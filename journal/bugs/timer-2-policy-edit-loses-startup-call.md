# After any edit of the policy, a service lacked the call that it needs to start (TIMER-2)

- **Found by:** an independent tester (a model), reviewing the fix of UPKEEP-9.
- **How it showed:** After one more inbound route was declared, the next run's requests stayed pending.
- **Cause:** A partition ignored all context-free calls of other fingerprints.
- **Fix:** It fetches up to 16 earlier policies from the controller, and uses a call that none since then masks otherwise than the run's
  (`PolicyChange`). The key must be the same. A service's failure to start names its last call without a recording.
- **Rejected:** Masking an old recording again. Its tokens would be tokenized twice.
- **Cost:** One call to the controller for each earlier policy as a partition starts.
- **Limit:** A call that the change affects is still unusable until production repeats it, as UPKEEP-9 requires. Any change of `[shared]`,
  `known_hosts`, the signatures or the descriptors counts as affecting every call.
- **Test:** `connectors/policy_edit_loses_startup_call.py`, and `only_a_section_that_can_apply_to_a_call_affects_it` in the masking crate.
