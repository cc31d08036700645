# The outbound tee invalidated a signature that covered `baggage`

- **Found by:** an independent tester (a model).
- **How it showed:** A service that passed `baggage` to an AWS SDK before it signed got 403 for every call through the
  recorder.
- **Cause:** The tee removed its member from a signed header. A gateway adding one to a user's signed `baggage` is the
  same mistake.
- **Fix:** All three front ends forward signed `baggage` unchanged. A user's own `shadowtee` member is still replaced,
  so that no signature header lets a user forge a context.
- **Cost:** The provider sees the member, which has only an ID. The calls of a user's request with signed `baggage` have
  no context.
- **Test:** `connectors/recorder_breaks_signed_baggage.py`, and
  `signed_baggage_is_kept_unless_a_user_has_put_a_member_in_it` in `crates/tee/src/producer/baggage.rs`.
