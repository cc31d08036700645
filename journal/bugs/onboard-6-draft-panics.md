# The draft panicked on a Django database (ONBOARD-6)

**Found by** a tester (a model), of the operator's tools, on Wagtail 8.1.

**Symptom.** `setup` and `policy suggest --database` exited with 101 if a column had a value of `django_content_type.model`.

**Cause.** A migration history has an action but no summary of values, and `keep_joined_fields` read the summary of both ends of each join.

**Fix.** It reads the summary only of an undecided field. A join also no longer tokenizes a migration history.

**The same mistake elsewhere.** A generated column has no action, but its unique index added it to the joins if it had a sampled path's segment. It is now left out.

**Tests.** `adoption/draft_panics_on_django_model_name.py`, `a_draft_has_no_rule_for_a_generated_column_with_a_value_of_a_path`.

**Cost.** None.
