# Preflights or a scanner's 404s merged a draft's routes (VERIFY-1)

- **Found by:** a tester (a model), whose part was the fixes of the operator's tools.
- **Symptom:** The draft had only `/api/{segment2}` or `/{segment1}`, and 0 of 14 requests were conclusive.
- **Cause:** The fix of ADMIN-17 counted samples of any method and status, and also took dictionary words.
- **Fix:** Only 2xx samples other than `OPTIONS` and `HEAD` count, and a dictionary word stays literal.
- **Test:** `adoption/draft_merges_routes_with_preflights.py`, `adoption/draft_merges_pages_with_scanned_paths.py`
- **Cost:** A name of dictionary words stays literal in those segments.
