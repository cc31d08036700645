# A route's random choice excused a job's wrong value (ENGINE-14)

- **Found by:** a tester (a model), whose part was verdicts and the gate.
- **How it showed:** A job picked the busiest courier, and passed because a route set that column at random.
- **Cause:** Each route's noise also applied to effects without a route.
- **Fix:** In rows and stores, only generated values and times are shared, which a job may pass on. A job's own noise is measured as before.
- **Second fix:** Calls were exempt, because nothing measured a job's noise in them. Two processes of the control now show that too.
- **Test:** `a_routes_random_choice_excuses_no_job_but_its_generated_identifier_does` and the test after it in `crates/diff/tests/comparison/effects.rs`,
  and `tests/cases/engine/noise_of_route_excuses_wrong_job.py`
- **Cost:** By reading, one more execution for a request whose late write has a short random value.
