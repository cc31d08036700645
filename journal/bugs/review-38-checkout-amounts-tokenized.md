# A draft tokenized the amounts of a checkout session (REVIEW-38)

- **Found by:** an independent reviewer (a model).
- **Symptom:** Production's own version got no match on `POST /checkout/sessions`.
- **Cause:** `sessions` made the route one of credentials, in which no amount was safe.
- **Fix:** Prices, quantities, fees and totals are kept in routes and tables of credentials and addresses.
  Those of income are classified as special-category data, so their totals stay tokenized.
- **Cost:** A bare `amount` is still tokenized there. Drafts keep fewer labels in routes and tables of income.
- **Test:** `owners::tests::a_checkout_session_keeps_only_the_amounts_of_a_purchase` in `crates/audit`.
