# A draft named repeated user names as fields (ONBOARD-9)

**Found by** a tester (a model), of the operator's tools, on Directus 11.17.

**Symptom.** All 12 user names that were keys of `posts.reactions` were in the draft's selectors, and so in the snapshot and the stored policy.

**Cause.** An object was a map only if most keys occurred exactly once, and the values of personal columns were not consulted.

**Fix.** A key that can be a proper name is also rare if at most half of its objects have it, and a map loses all its rare unknown keys. A key that a personal column has as a value is data, unless it is a
dictionary word in most of its objects. A column's name is never rare. `policy check` names the objects whose keys an earlier draft has.

**Rejected.** Taking every rare key outside the dictionary for data would rename each optional field of a service in another language.

**Tests.** `adoption/draft_keeps_repeated_user_names_as_keys.py`, `a_draft_names_no_repeated_key_of_a_map_and_the_check_finds_those_of_an_earlier_draft`, `a_draft_names_no_key_that_a_personal_column_has_as_a_value`.

**Cost.** An object that has mostly optional fields outside the dictionary, six or more, is taken for a map (RETEST-24, open, `adoption/draft_masks_optional_field_names.py`). Its sample has the shape of a map of user
names, with equal counts and equal types of values. A rule for keys that another field has as its value would also keep the user names of a field such as `by`, so none was built.

**Limit.** If no sampled personal field has them, fewer than six names, or names that most of their objects have, cannot be told from fields.
