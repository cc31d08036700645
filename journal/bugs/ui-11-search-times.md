# The search refused common times (UI-11)

**Found by** a tester (a model), on the web UI and the sign-off report.

**Symptom.** It refused a time without seconds, with an offset, or as the sign-off prints it. Its filter on fields was case-sensitive.

**Cause.** It parsed only RFC 3339 in UTC.

**Fix.** It parses ISO 8601, also with a space and `UTC`. `To` includes the whole unit of its last digit. The filter ignores case.

**Test.** `a_time_stands_for_the_whole_unit_of_its_last_digit`, and `a_user_investigates_accepts_and_signs_off` in Chromium.

**Cost.** None.
