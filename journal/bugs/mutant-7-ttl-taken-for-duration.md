# A halved time to live with jitter was taken for a measured duration (MUTANT-7)

- **Found by:** a tester (a model), whose part was planted regressions and refactorings.
- **How it showed:** 3,600 s against 1,800 s matched on 2 to 4 of 6 routes. As nanoseconds, `ttl_ms` fitted the real latencies.
- **Cause:** A random field needed no least change to follow the real latencies, which are noisy.
- **Fix:** A value above its side's virtual latency is not from the service's clock. It must change by 10 ms, as a constant must.
- **Cost:** A duration from another clock, such as CPU time, that changes by less than 10 ms and by more than its own noise needs a `generated` rule.
- **Test:** `a_random_number_is_no_duration_although_it_fits_the_latencies_in_nanoseconds`, `tests/cases/comparison/halved_ttl_is_taken_for_duration.py`
