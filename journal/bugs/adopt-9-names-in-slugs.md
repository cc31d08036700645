# A draft kept a slug that spells a tokenized name (ADOPT-9)

**Found by** a tester (a model), who adopted django-oscar and Parse Server.

**Symptom.** `profiles.slug` had every name in clear.

**Cause.** Only whole shared values joined two fields.

**Fix.** A slug that shares a word outside the dictionary with a personal field beside it is tokenized, with every other slug and the fields that look it up. Any other kept text needs two shared words, since a program branches on `provider = "paypal"` beside `name = "PayPal"`.

**Tests.** `adoption/draft_keeps_names_in_slugs.py`, `a_draft_tokenizes_a_slug_that_spells_a_name_of_its_row`, `a_draft_stores_no_planted_value_and_keeps_the_plain_ones`.

**Cost.** A table whose sampled names are all dictionary words keeps its slugs, in a decision.
