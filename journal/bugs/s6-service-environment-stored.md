# A run stored its services' `environment` (S6)

- **Found by:** the demo's scan for planted values.
- **Symptom:** A secret was in the controller's log, and in the service's log if the service printed it.
- **Cause:** `run start` copied the sections into the run, and only the detectors scrubbed the output.
- **Fix:** `run start` encrypts each value under a subkey of the masking key, and the worker decrypts it. A service's log and its
  errors have `${NAME}` for a value, also in JSON, a URL, Base64 or hexadecimal. Under a policy of an earlier version nothing is encrypted, because earlier workers may still
  replay the run.
  The items of a list, the values of parameters and a URL's password are hidden by themselves too, unless they are English words.
- **Cost:** `run start` needs the key file if a service has an `environment`.
- **Still open:** A secret in a mount or in `command`, a printed fragment, and a second link to the key
  file.
- **Test:** `masking/service_environment_stored.py`, and `environment.rs` in `crates/masking/tests`.
