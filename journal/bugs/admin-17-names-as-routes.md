# A draft made a route of each name in a path's first two segments (ADMIN-17)

- **Found by:** a tester (a model), whose part was the operator's tools.
- **Symptom:** The policy spelled 48 names and secret codes, as in `/author/margaret-okafor`.
- **Cause:** Many siblings made a parameter only from the third segment on, because a service has many resources before it.
- **Fix:** In the first two segments, more than 12 siblings outside the dictionary make a parameter if their [successful](verify-1-preflights-and-scanners.md) samples have one method, length and set of fields.
- **Rejected:** Counting all unknown siblings, which would tokenize the resources of each API in another language.
- **Test:** `masking/draft_takes_names_for_literal_segments.py`, which also has such an API.
- **Cost:** More than 12 such pages without fields, as a site in another language has, become one tokenized parameter.
- **Still true:** Dictionary words, and up to 12 other lowercase values, stay literal, unless a sampled personal field or key column has them.
