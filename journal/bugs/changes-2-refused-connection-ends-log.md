# A lack of WAL senders or a misspelled setting ended the change log (CHANGES-2)

- **Found by:** a developer (a model), in a review of every error that could end a change log.
- **Symptom:** The slot was dropped after 30 s without a free WAL sender, and at once at a start without one or with a wrong name in `empty_tables`.
- **Cause:** Any error that lasted 30 s was a divergence, a refused connection was a failed precondition, and any refusal at the start discarded the follower.
- **Fix:** A stall is a divergence only for an error of decoding or a failed precondition, and a refused connection is none while the slot is valid.
- **Tests:** `the_log_continues_after_production_has_had_no_wal_sender_to_spare`, `a_start_that_is_refused_for_its_configuration_keeps_the_follower`.
- **Cost:** Production retains WAL up to `max_slot_wal_keep_size` until the operator acts on `status`.
