# A kept value of PHP's `serialize` stored a password (RELAY-14)

- **Found by:** an independent tester (a model).
- **How it showed:** `s:8:"password";s:8:"hunter2y"` was unchanged under a wildcard `keep`.
- **Cause:** The detector of labeled values read only `NAME=VALUE` and `NAME: VALUE`.
- **Fix:** In version 5 it also reads PHP's strings and integers, in arrays and sessions.
- **Cost:** None.
- **Test:** `finds_the_values_of_sensitive_names_in_phps_serialization`, and `stores/redis_php_value_stores_password.py`
