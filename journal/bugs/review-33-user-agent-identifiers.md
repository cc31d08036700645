# Some device identifiers in `User-Agent` were stored (REVIEW-33)

- **Found by:** an independent reviewer (a model).
- **Symptom:** `device/IMEI`, `user/48211937`, a MAC address with hyphens and coordinates were stored in clear.
- **Cause:** Any integer after `/` was a version, only colons marked a MAC address, and every decimal was kept.
- **Fix:** An integer of more than six digits is kept only as a build date. The other two shapes are tokenized.
- **Cost:** Long build numbers are tokenized. A decimal directly after `/` is still taken for a version.
- **Test:** `names::a_user_agent_keeps_no_identifier_of_a_device` in `crates/masking/tests`.
