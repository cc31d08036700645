# A request that was slow in production timed out (TIMEOUT-1)

- **Found by:** a case script, on a busy machine.
- **How it showed:** A request with 10,000 calls took production about 30 s, and was `control_failed`.
- **Cause:** Production's latency extended only the virtual timeout. A service that computes uses real time.
- **Fix:** It extends both, also in a round with a running clock. A service that is idle and has no timer still gets only `request_timeout`. The first fix lacked that, so a long poll blocked its executor for production's whole latency, as a tester read from the code.
- **Test:** `replay/slow_request_has_no_verdict.py`. `replay/request_with_10000_calls_has_no_verdict.py` must match again. `replay/long_poll_blocks_executor.py` has the idle service.
- **Cost:** A side that spins is restarted later, by production's latency.
