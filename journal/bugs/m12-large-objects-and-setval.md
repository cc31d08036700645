# A write to a large object, or a call of `setval`, matched (M12, TABLE-8)

- **Found by:** an independent tester (a model), from the code.
- **Symptom:** A candidate could append to a large object or move a sequence, and its request matched.
- **Cause:** Logical decoding reports neither. A large object was noticed only if the request stored its OID.
- **Fix:** In a shadow database these functions are wrappers that emit a logical message. `setval` is compared by the
  sequence's next value. A write to a large object makes its request `unverified_rows`, and storing an OID no longer does.
- **Migrations:** A snapshot has no large objects, so those that exist after a migration are listed as its `migration_data`.
  `database/migration_of_large_object_is_not_listed.py` showed that they were not.
- **Not covered:** The content of large objects is not compared. A migration that deletes all large objects finds none.
- **Cost:** One SQL function call more for each of these.
- **Test:** `changes::reports_notifications_messages_and_refreshes_on_the_system_release`, and the decoding tests of the
  same file.
