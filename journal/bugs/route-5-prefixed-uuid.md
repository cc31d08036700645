# A reference to another UUID matched after a prefix (ROUTE-5)

- **Found by:** an independent tester (a model).
- **How it showed:** A charge had the reference `order-UUID` with a fresh UUID instead of the order's. 30 of 30 requests matched.
- **Cause:** A hyphen is part of a term, and only whole terms had to have the same counterpart everywhere.
- **Fix:** So must each UUID inside a term.
- **Still open:** Other random values inside a term, and a part of a UUID. Their boundaries are unknown.
- **Test:** `verdicts/prefixed_reference_to_other_uuid_matches.py`, and `a_uuid_after_a_prefix_must_be_the_one_that_the_response_has`
