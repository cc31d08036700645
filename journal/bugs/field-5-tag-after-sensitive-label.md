# A kept login form was always inconclusive (FIELD-5)

- **Found by:** an independent tester (a model).
- **How it showed:** A page with `<label>Password:</label><input>` gave `state` in 12 of 12 requests.
- **Cause:** The detectors took the tags for the label's value, and tokenized their names.
- **Fix:** From masking version 5 on, the names of usual elements in such a value stay.
- **Rejected:** Ending the value at a tag, which would store the name in `<td>Surname:</td><td>Lee</td>`.
- **Remains:** By the code, a page with such a name stays inconclusive, since the comparison masks each text without its label.
- **Test:** `detectors::finds_values_by_their_context` in `crates/masking/tests`
