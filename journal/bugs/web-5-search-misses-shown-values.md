# A search did not find a request by what was shown of it (WEB-5)

**Found by** an independent tester (a model), in a browser.

**Symptom.** A request's displayed time in From and To found nothing. Nor did a repeated header as `jsonl` prints it, or a field with a trailing space.

**Cause.** Pages show milliseconds and the search compared nanoseconds. It compared each value of a header alone, and did not trim the field.

**Fix.** To includes its whole millisecond, a header also matches by its joined values, and the field is trimmed.

**Test.** `a_request_is_found_by_what_the_pages_and_reports_show`.
