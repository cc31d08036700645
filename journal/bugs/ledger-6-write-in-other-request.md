# Without a change log, a write that moved to another request matched (LEDGER-6)

- **Found by:** an independent tester (a model).
- **How it showed:** The candidate redeemed a coupon in the quote instead of the checkout. All 80 requests matched, and the
  gate passed.
- **Cause:** Transactions pair whoever made them, and without lanes no such match was executed again.
- **Fix:** Once a transaction has paired, each writing route's first 32 matches and the sample get a session replay. 64 of
  the 80 were then mismatches. The other 16 are beyond the sample (M5), so the script now has 30 sessions.
- **Cost:** Session replays for 1% of the writes of a run without lanes.
- **Test:** `tests/cases/replay/write_in_other_request_matches.py`
