# A draft kept any top-level `code` of a response

- **Found by:** an independent tester (a model).
- **Symptom:** Gift card codes and one-time codes in `{"code": ...}` were saved in clear with the unedited draft.
- **Cause:** `code` is a label if the key above it is one such as `error` or `response`, and the selector's root is also
  called `response`.
- **Fix:** The root owns nothing. Besides, more than 8 values that hardly repeat are labels only if they are words.
- **Cost:** A top-level error code is tokenized. A service that branches on a provider's needs a `keep`.
- **Test:** `a_field_whose_values_do_not_fit_its_name_is_not_kept` in `crates/audit`.
