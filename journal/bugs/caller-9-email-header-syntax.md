# Email headers were compared as decoded text (CALLER-9)

- **Found by:** a tester (a model), whose part was clients and connectors.
- **How it showed:** A name whose comma had left its encoded word matched, and so did a subject in raw ISO-8859-1. Quotes around a name were a mismatch.
- **Cause:** `build_headers` compared each header after decoding.
- **Fix:** Addresses are parsed and written in one spelling. A comma that separates no addresses, and bytes that are not UTF-8, add a mark.
- **Test:** `tests/cases/stores/email_header_syntax_is_not_compared.py`, `headers_are_compared_as_a_client_reads_them`
