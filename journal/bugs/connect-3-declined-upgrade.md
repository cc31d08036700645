# A call with a declined `Upgrade` offer was not recorded

- **Found by:** an independent tester (a model).
- **How it showed:** Apache HttpClient 5.4 offers `Upgrade: TLS/1.2` on plain GETs. No such call was saved or counted as
  dropped, and a candidate that omitted it got 20 matches of 20.
- **Cause:** The tee made an exchange ineligible because of the offer, not because of a 101.
- **Fix:** Such an exchange is copied, and counted when its response head arrives: as ineligible for a 101, and
  otherwise as usual. A user's WebSocket handshake stays ineligible at once, because a capture cannot reproduce it.
- **Cost:** None measured.
- **Test:** `a_call_whose_upgrade_is_declined_is_recorded` in `crates/proxy/tests/proxy/recorder.rs`.
