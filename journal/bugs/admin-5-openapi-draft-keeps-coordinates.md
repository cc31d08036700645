# A draft from OpenAPI kept coordinates (ADMIN-5)

- **Found by:** an independent tester (a model).
- **Symptom:** `position` and `route.start`, arrays of `number`, were kept as an amount and a time.
- **Cause:** Every number had the placeholder 1, which fits any name.
- **Fix:** A `number` has a placeholder with six decimals, unless its name is an integer's. `format: password` is free text.
- **Cost:** A `number` with another name that is no money, rate or duration is tokenized.
- **Test:** `operations/openapi_draft_keeps_coordinates.py`.
