# A kept login form was always inconclusive (FIELD-5)

- **Found by:** an independent tester (a model).
- **How it showed:** A page with `<label>Password:</label><input>` gave `state` in 12 of 12 requests.
- **Cause:** The detectors took the tags for the label's value, and tokenized their names.
- **Fix:** From masking version 5 on, the names of usual elements in such a value stay.
- **Rejected:** Ending the value at a tag, which would store the name in `<td>Surname:</td><td>Lee</td>`.
- **Second fix:** A page with such a name stayed inconclusive, since the comparison masked each text without its label. A term now
  equals its token if the detectors claim that token in production's whole page. Accepting any token in a kept page failed
  `without_a_control_only_a_tokenized_field_is_compared_by_its_token`.
- **Test:** `a_kept_page_matches_although_a_name_follows_its_label_in_another_element`, and `detectors::finds_values_by_their_context` in `crates/masking/tests`
