# A field's name was taken for a pattern, or changed by the browser (WEB-13)

**Found by** an independent tester (a model), in a browser.

**Symptom.** The rule that was offered for a JSON key `*` accepted five other fields. Accepting a key with a line break gave 400.

**Cause.** Offered rules and waivers had the name unescaped, and patterns had no escape. Browsers submit every line break of a form as CRLF.

**Fix.** `\*` matches an asterisk, and offered rules and waivers use it. A form names its difference in one percent-encoded value.

**Cost.** A pattern that had a backslash before a wildcard changes its meaning.

**Tests.** `the_rule_for_a_field_with_an_asterisk_accepts_no_other_field`, `a_form_names_a_field_with_a_line_break`.
