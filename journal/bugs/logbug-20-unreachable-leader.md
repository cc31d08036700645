# A leader that nobody could connect to kept leading (LOGBUG-20)

**Found by** an independent tester (a model).

**Symptom.** The shard was down for as long as the firewall rule lasted, and 900 of 900 captures were `late`.

**Cause.** Heartbeats travel on the leader's own connections.

**Fix.** Each second the leader asks its successors to connect to it. After three rounds in which none can, it hands over.

**Rejected.** Expecting calls from the followers: one of an earlier release makes none.

**Cost.** Two small calls a second for each group. A leader that only agents cannot reach still leads.

**Tests.** `a_leader_that_accepts_no_connections_hands_over`.
