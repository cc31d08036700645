# `exclude_routes` took `:id` for a literal (RELAY-16)

- **Found by:** an independent tester (a model).
- **How it showed:** Requests to `/cards/:id` and `/users/<id>` were saved although excluded.
- **Cause:** Only `{id}` was a parameter.
- **Fix:** Both spellings are parameters. Refusing them would invalidate stored settings.
- **Cost:** A literal segment of that form matches any segment.
- **Test:** `matches_method_authority_and_path`, and `connectors/excluded_route_spelling_is_copied.py`
