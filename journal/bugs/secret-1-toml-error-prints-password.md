# A configuration error printed a password (SECRET-1)

- **Found by:** an independent tester (a model), as a lead.
- **How it showed:** With `source_ur = "postgres://app:hunter2@db/shop"`, a command printed that line. So did a syntax error, a
  wrong type beside a secret in an inline `environment`, and a URL in `addresses`. Nodes and the web UI get the same error.
- **Cause:** The TOML parser's error quotes the source line, serde's quotes the unexpected value, and validation quoted a whole URL.
- **Fix:** A parse error has the line number, the column, the key and the cause. It quotes only a line that assigns one word
  or number outside the sections that hold secrets. A URL in a validation error, or in that of an
  `upstream`, lacks its user information and query.
- **Cost:** The user must open the file to see any other line. An unknown variant, and an invalid value that is no URL, are still quoted.
- **Test:** `a_parse_error_has_its_position_and_key_but_no_value` and `an_invalid_value_has_no_credentials_of_a_url` in `crates/config`.
