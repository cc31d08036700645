# A declared process that signed with a wrong key matched (PROTOCOL-12)

- **Found by:** a tester (a model), whose part was clients and connectors.
- **How it showed:** A queue worker appended a newline to its AWS secret, and all 12 requests matched.
- **Cause:** Only the service's own variables were tried as secrets, so both sides' calls were marked as invalid. JSON Web
  Tokens had the same gap.
- **Fix:** Both checks try the variables of every process.
- **Test:** `tests/cases/protocols/process_secret_is_not_verified.py`
