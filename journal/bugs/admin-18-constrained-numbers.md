# A draft kept card numbers in a primary key without a decision (ADMIN-18)

- **Found by:** a tester (a model), whose part was the operator's tools.
- **Symptom:** `card_no`, `account_no` and `credit_score` were kept, and no decision listed them.
- **Cause:** A column that is kept for a key or a check was a decision only if it had text.
- **Fix:** Each is a decision now, together with the foreign keys that reference it.
- **Rejected:** Tokenizing such a key. A short number is not joined by its values, so a kept `/orders/{order_id}` would no longer find its `order_no`.
- **Test:** `masking/draft_keeps_constrained_numbers.py`
- **Cost:** More decisions. The values are still stored until the operator changes that decision.
