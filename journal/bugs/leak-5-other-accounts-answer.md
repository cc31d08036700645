# A call got another account's recorded answer

- **Found by:** an independent tester (a model).
- **How it showed:** Two calls differed only in `Stripe-Account`. A candidate that swapped them got 12 matches, and a
  correct one that reordered them 12 mismatches.
- **Cause:** A shortcut took the next unused recording if its target and body were equal, without a look at the headers.
- **Fix:** The shortcut is gone. `find_recording` has its own for equal content, which considers headers.
- **Cost:** Calls with equal content have their features extracted.
- **Test:** `a_header_selects_among_recordings_with_equal_content` in `crates/replay/src/instance/recorder.rs`.
