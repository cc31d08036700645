# One unreproduced field of a page lost its form's token (FORM-1)

- **Found by:** a run of django-oscar against itself.
- **Symptom:** The order's preview differed from production in a masked country. The control then refused its submission, and the rest of the session was inconclusive.
- **Cause:** Identifiers were learned only from a response that the control had reproduced, so the form was sent with production's CSRF token.
- **Fix:** With production's status and calls, a value in which the sides differ too is learned. One that they share may be another row's, and is not.
- **Cost:** None.
- **Test:** `adoption/inconclusive_page_loses_its_form_token.py`.
