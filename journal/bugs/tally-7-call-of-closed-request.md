# Another request explained a call after its own request's window (TALLY-7, TALLY-8)

- **Found by:** an independent tester (a model).
- **How it showed:** 6 second charges, and 30 captures of 100 times the amount, came 8 s after their responses. All requests matched, and the gate passed.
- **Cause:** The context of a call whose request was closed was discarded, so any request in flight with a call to that host explained it.
- **Fix:** Such a call has no contenders. Without the control's equal counterpart, it is an `unowned_call`.
- **Second fix:** Equal calls never paired, because they have no recording, so production's own version failed the gate (WINDOW-1,
  `tests/cases/background/equal_late_calls_fail_gate.py`). They are now compared with each other.
- **Cost:** A correct candidate needs a longer `call_window` or a waiver if a random value, a race or a pause makes such a call differ.
- **Test:** `tests/cases/verdicts/other_request_explains_delayed_charge.py`, `tests/cases/verdicts/wrong_delayed_call_passes_gate.py`,
  `no_open_request_contends_for_the_call_of_a_closed_one`
