# A short token was not marked as masked (UI-7)

**Found by** a tester (a model), on the web UI and the sign-off report.

**Symptom.** The token `5` of `x-customer-id: 9` read as another customer.

**Cause.** Tokens are found by their text, and one under three characters also occurs in text that is not masked.

**Fix.** A short token is marked where it follows its own field's name, or is a segment of the path.

**Not fixed.** A short value that is shown without its name, as in the table of a difference's values, is not marked.

**Test.** `a_short_token_is_marked_only_in_its_own_field`, and `a_user_investigates_accepts_and_signs_off` in Chromium.

**Cost.** None.
