# An app's build number in `User-Agent` was tokenized (CLIENT-5)

- **Found by:** an independent tester (a model).
- **Symptom:** With `Shop/5120003`, a service with a minimum build took another branch, and the gate failed.
- **Cause:** The fix of REVIEW-33 took every long integer for a device's ID.
- **Fix:** The version of the first product stays, up to 12 digits. A coordinate after another and a slash, or before a period, is tokenized.
  `ip/203.0.113.77` and `lat/51.507412` passed for a product's version, and `a483.e712.3456` for short words. A word for an
  address or a coordinate now names no product, and that shape is a MAC address.
- **Cost:** None.
- **Limit:** An IPv4 address after any other word and a slash is a version, as in `Chrome/120.0.0.0`.
- **Test:** `names::a_user_agent_keeps_no_identifier_of_a_device` in `crates/masking/tests`.
