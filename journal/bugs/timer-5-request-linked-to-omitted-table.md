# A regression matches if its request shares an identifier with an omitted table (TIMER-5)

- **Found by:** an independent tester (a model).
- **How it showed:** The omitted table's rows had the orders' IDs. 20 of 20 failures on another table matched.
- **Cause:** The lane declines such a request (PATCH-1), and the concurrent replay's match stands.
- **Fix:** None. Executing it anyway gave the false mismatches of PATCH-1. A lane would have to know which tables the
  candidate reads.
- **Test:** the expected failure `tests/cases/replay/request_linked_to_omitted_table_matches.py`
