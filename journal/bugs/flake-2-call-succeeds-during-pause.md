# A call succeeded although the test had paused the worker (FLAKE-2)

- **Found by:** A developer (a model), at a load average of about 100 on 32 cores.
- **How it showed:** Once, `a_call_that_times_out_while_the_interceptor_or_the_worker_is_paused_is_no_mismatch` waited in
  vain for the service's call to time out. The service had resumed, and the worker was stopped by the end of the test.
- **Cause:** Not reproduced. The test had two races that give this result. It resumed the service right after sending
  SIGSTOP, when the worker's threads may still run. And a repeated SIGUSR2 stayed in the service's queue, which resumed
  the next request without a timeout.
- **Fix:** The test waits until every thread has stopped, and the service empties its queue before each wait.
- **Test:** That test, with the same assertion.
- **Cost:** None.
