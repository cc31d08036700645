# A killed worker lost the traffic to a sandbox service

- **Found by:** an independent tester (a model), from the code.
- **How it showed:** A request had its verdict, the worker was killed, and the report lacked the request's traffic.
- **Cause:** Verdicts were committed every 100 ms, and the traffic was counted every 5 s.
- **Fix:** The traffic is counted before each commit that has verdicts.
- **Cost:** One reading of the counters for each commit and side, only with an `egress.service`.
- **Not fixed:** The kernel's refusals are events at once, up to 1,000 a second. Only the count beyond that rate can
  still be lost.
- **Test:** `connectors/service_traffic_lost_at_failover.py`.
