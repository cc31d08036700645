# Unedited drafts broke Directus, Wagtail and Gitea (ONBOARD-13)

**Found by** a tester (a model), of the operator's tools.

**Symptom.** Against themselves, Directus 11.17 matched 9 of 93 requests and Wagtail 8.1 27 of 60. Gitea's draft tokenized `repo_id` in 47 tables, although it kept `repository.id`.

| Cause | Fix |
|---|---|
| A join needed three shared values, and Directus had two roles. So `claim.role` was kept, and its column was tokenized. | One random UUID is a join. |
| Directus finds permissions by `collection`, whose values are its tables' names, and which had both actions. | A field that is named after tables and has only their names is kept, in a decision. |
| `info` is no common word, so it and its sibling in `/shares/auth` were parameters. | A word for a state, or a table's noun, is a literal unless a key column or a personal field has it. |
| An empty ID column in a table of credentials, such as `secret.repo_id` or Wagtail's `editingsession.object_id`, counted as a credential, and so did every field of that name. | It is undecided, and follows the fields of its name. |
| Wagtail computes with the materialized `path` and the `numchild` of its pages. | The fields of a materialized path or a nested set are kept. A path is in a decision. |

**Result.** With `setup --no-trial`, Directus matched 73 of 93 and Wagtail 41 of 60, without a mismatch or a stored planted value. Gitea's draft keeps all 47 columns; its traffic was not replayed. These are single runs of a development build.

**What remains.** Directus' polymorphic `item` also holds the IDs of share links, so it stays masked. Wagtail needs the masked decisions `port`, `restriction_type` and `parent`.

**Tests.** `a_draft_keeps_what_a_framework_computes_with`, `a_draft_judges_a_path_segment_by_the_table_that_precedes_it`, `a_draft_gives_one_action_to_fields_that_share_one_uuid`.

**Cost.** `policy check` now fails on one UUID that a kept and a tokenized field share.
