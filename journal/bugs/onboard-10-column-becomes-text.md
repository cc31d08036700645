# A kept column stored names once it had become text (ONBOARD-10)

**Found by** a tester (a model), of the operator's tools.

**Symptom.** After `ALTER assignee_id TYPE text`, the user names in that column reached the follower and each later generation.

**Cause.** A draft gave types only to text columns.

**Fix.** A number, boolean, UUID, time, address or enum column gets the type that admits its values as text. It has no effect until the column is converted. `policy check` names such columns in an earlier draft.

**Tests.** `adoption/draft_keeps_column_after_change_to_text.py`, `a_draft_tokenizes_a_name_in_a_kept_column_that_has_become_text`.

**Cost.** Drafts are longer.

**Limit.** A text column whose check lists its labels still has no type, because a token of a label that is added later would violate the check and end every snapshot.
