# A cascaded standby's change log is declared complete during an outage (SOURCE-7, open)

- **Found by:** an independent tester (a model).
- **Symptom:** With the first standby disconnected for 45 s, 12 of 12 regressed requests matched.
- **Cause:** The watermark advances with the upstream's keepalives, and a standby cannot tell whether its upstream is the primary.
- **Rejected:** Ignoring keepalives, which stops the watermark of every standby of an idle primary. Ending the log at a late commit,
  after which such a regression matches too. No fix was attempted.
- **Test:** `database/cascaded_standby_advances_watermark.py`, which is expected to fail
