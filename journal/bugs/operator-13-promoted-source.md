# A source that was promoted beside its running primary was followed as production (OPERATOR-13)

- **Found by:** a tester (a model), whose part was the operator's tools.
- **Symptom:** The log and each new generation counted as current. 12 of 12 regressions matched, with a healthy `status` and `doctor`.
- **Cause:** `primary_url` was ignored once the source had left recovery.
- **Fix:** While `primary_url` names a running primary on another timeline than the source's, the stream waits, no generation is cut, and `status` and
  `doctor` say so. The log does not end, since after a switchover only `primary_url` needs a correction.
- **Still true:** A primary that does not answer within 3 s is taken to have failed over to the source.
- **Tests:** `runbook/promoted_source_ignores_primary.py`.
- **Cost:** One connection to `primary_url` each second, also after a promotion.
- **Also open:** Requests run on earlier rows after `replay.max_lag`. If the promotion is within a run, the sign-off lists them, but the gate [can pass](../lost-states.md).
