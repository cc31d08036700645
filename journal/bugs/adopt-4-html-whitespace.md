# Joined lines in a script or a text area matched (ADOPT-4)

- **Found by:** a tester (a model), whose part was django-oscar and Parse Server.
- **How it showed:** A minifier replaced line breaks with spaces, so a `//` comment swallowed a script. Every request
  matched.
- **Cause:** White space was collapsed in every element.
- **Fix:** Text inside `script`, `pre` and `textarea` has a further field with its runs of white space. Keeping the text
  itself uncollapsed would not work, because masking can replace the tag's name in production's page. So only the sides are
  compared there.
- **Test:** `white_space_counts_only_in_preformatted_elements` in `crates/diff/tests/comparison/spellings.rs`, and
  `tests/cases/adoption/joined_lines_in_html_match.py`
