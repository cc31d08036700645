# A draft tokenized a token's subject and a webhook's path (ROUTE-8)

- **Found by:** an independent tester (a model).
- **How it showed:** Each authenticated request ran as another user, `/webhooks/stripe` got 404, and production's own version failed the gate.
- **Cause:** Nothing joined `claim.sub` to `users.id`, and any unknown word after a plural was a parameter.
- **Fix:** A `sub` of serials or UUIDs is joined to the sample's `user_id`, `customer_id` or `account_id`. A common provider's name after
  `webhooks`, `hooks` or `callbacks` is a literal.
- **Cost:** Another provider's name still needs an edit, since such a segment can be a customer's.
- **Test:** `masking/draft_tokenizes_subject_and_webhook_path.py`, and `a_draft_keeps_a_subject_that_is_a_users_key_and_the_provider_of_a_webhook`
