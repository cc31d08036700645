# A restore of the controller and the log activated a withdrawn policy on running agents (OPERATOR-9)

- **Found by:** a tester (a model), whose part was the operator's tools.
- **Symptom:** 20 of 20 new captures had a field in clear that only the backup's policy kept.
- **Cause:** Only the shards' versions showed a lost policy, and an agent took whatever the controller sent.
- **Fix:** The settings have the time at which their fingerprint was applied. An agent never returns to an earlier policy, and reports its time. While
  an agent has a later one, `status` has a problem and no generation is cut or registered. A plain `apply` gets a time after every agent's. Versions
  were rejected as the order, since recreated controllers count from 1, and an agent would refuse their first policy. Taking the agent's policy was
  rejected, since any agent's certificate could then set it.
- **Later fix:** An agent without a cache gets no settings while another has a later policy. For its first 2 s, a leader gives such an agent none either, and `status` waits, unless `apply` has run
  (`runbook/new_agent_takes_withdrawn_policy.py`). That also keeps such an agent from undoing the kill switch (MAINT-3).
- **Still true:** If no agent with a cache reports within that time, the backup's policy is used. [Nothing tells that from a reboot](../limits-of-following.md).
- **Tests:** `an_agent_keeps_a_later_policy_than_the_controllers_until_the_next_apply`, `runbook/full_restore_activates_withdrawn_policy.py`.
- **Cost:** One optional field in the settings, the agent's cache and its heartbeat. Any agent's certificate can stop cuts until the next `apply`.
