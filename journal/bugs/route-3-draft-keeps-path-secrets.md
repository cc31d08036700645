# A draft kept secrets in paths (ROUTE-3)

- **Found by:** an independent tester (a model).
- **How it showed:** With an unedited draft, the export had the gift card's number of `/gift-cards/7012345678901234`, and likewise phone
  numbers, one-time codes and hexadecimal tokens.
- **Cause:** The draft named any number after a plural `{NOUN_id}`, and then kept it for that name.
- **Fix:** It uses that name only if most of the numbers are serials or UUIDs, equal a field that the service names like an ID, or have
  the length of its own `NOUN_id` field or column. After a noun such as `codes` or `invitations`, a serial of 4 digits or a UUID is not enough.
- **Cost:** A long ID that only paths have is tokenized until it is kept by hand.
- **Still open:** A secret that is a UUID or has up to 7 digits, after another noun, and one that the service names like an ID, such as `app_id`.
- **Test:** `masking/draft_keeps_secrets_in_paths.py`, and `a_draft_keeps_a_number_in_a_path_only_if_it_is_the_key_of_a_record`
