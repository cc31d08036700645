# A newline before an XML declaration matched (CALLER-5)

- **Found by:** a tester (a model), whose part was clients and connectors.
- **How it showed:** The provider's parser refused each call, and 10 of 10 matched.
- **Cause:** `parse_xml` drops a declaration at any position.
- **Fix:** Such a body has the field `body.(misplaced declaration)`, which is a difference if only the candidate's call or response has it.
- **Rejected:** Refusing to parse it, which would compare a document as text where production has the same mistake.
- **Test:** `tests/cases/comparison/xml_declaration_after_newline_matches.py`
