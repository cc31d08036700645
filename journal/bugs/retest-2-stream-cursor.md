# A wrong stream cursor matched (RETEST-2)

- **Found by:** a tester (a model), of recent fixes.
- **How it showed:** A candidate that stores the ID of an entry 2 ms before the right one passed the gate.
- **Cause:** The second fix of PROTOCOL-11 accepted near IDs in any field of a write.
- **Fix:** Only the ID of an added entry has that tolerance.
- **Test:** `stores/wrong_stream_cursor_matches.py`
