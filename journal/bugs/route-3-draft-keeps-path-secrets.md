# A draft kept secrets in paths (ROUTE-3)

- **Found by:** an independent tester (a model).
- **How it showed:** With an unedited draft, the export had the gift card's number of `/gift-cards/7012345678901234`, and likewise phone
  numbers, one-time codes and hexadecimal tokens.
- **Cause:** The draft named any number after a plural `{NOUN_id}`, and then kept it for that name.
- **Fix:** It uses that name only if most of the numbers are serials or UUIDs, equal a field that the service names like an ID, or have
  the length of its own `NOUN_id` field or column. After a noun such as `codes` or `invitations`, a serial of 4 digits or a UUID is not enough.
- **Cost:** A long ID that only paths have is tokenized until it is kept by hand.
- **Second fix:** After a table's noun, a number of 4 or more digits must be in that table's own range, or equal a sampled ID. A kept number without such a table is in the decision `path_id`.
  The test is `a_draft_judges_a_path_segment_by_the_table_that_precedes_it`.
- **Limit:** A secret inside its table's range, or with up to 3 digits, is the same text as a key in the same position. One that the service names like an ID, such as `app_id`, has only that name as evidence.
- **Test:** `masking/draft_keeps_secrets_in_paths.py`, and `a_draft_keeps_a_number_in_a_path_only_if_it_is_the_key_of_a_record`
