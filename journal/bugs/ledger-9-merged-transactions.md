# Merging two transactions was a concurrency regression (LEDGER-9)

- **Found by:** an independent tester (a model).
- **How it showed:** A correct candidate decremented the stock and inserted an item in one transaction. The sign test had 198
  against 0.
- **Cause:** A neighbor's transaction shared the stock's row, and was compared whole, with its own item.
- **Fix:** Only the shared rows are compared.
- **Test:** `tests/cases/comparison/merged_transactions_fail_gate.py`
