# A known job's wrong values after the last request passed the gate (TIMELINE-10)

- **Found by:** a tester (a model), whose part was virtual time.
- **How it showed:** A job billed a hundred times the usage of a run's last request. It had run before without any usage.
- **Cause:** The timers that are drained at a run's end were not compared for a known job, since the sides' phases differ.
- **Fix:** Its values are compared as any other's are, unless its last run already had other values on each side. Only then can the sides have divided their work in other ways.
  Abandoned windows are closed by an execution that compares values.
- **What remains:** A known job that only one side runs then is not blamed, as in ENGINE-3.
- **Test:** `tests/cases/background/wrong_last_run_of_known_job_passes_gate.py`
- **Cost:** Two starts of a pair at a run's end, if such values differ.
