# A `Location` header made `setup` fail (ROUTE-1)

- **Found by:** an independent tester (a model).
- **How it showed:** `POST /orders` answered with `Location: /orders/7`, and `setup` exited with 2 without a draft.
- **Cause:** The parameters of that URL were sampled as fields of the exchange, so the draft kept `path.order_id` on a route without it.
- **Fix:** They are no samples of that exchange. Masking is unchanged.
- **Cost:** None.
- **Test:** `masking/location_header_breaks_draft.py`, and `a_draft_lists_no_parameter_of_a_location_under_the_route_that_sends_it`
