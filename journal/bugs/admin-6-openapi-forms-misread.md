# `--openapi` misread six forms (ADMIN-6)

- **Found by:** an independent tester (a model).
- **Symptom:** Fields or routes were missing for `formData`, YAML merge keys, an object as a query parameter, a list of types
  that starts with `null`, XML, and the `servers` of an operation.
- **Cause:** The reader ignored those keywords.
- **Fix:** It reads them. A body that is offered as XML and in another type is drafted for the other.
- **Cost:** None.
- **Test:** `operations/openapi_draft_misreads_description.py`.
