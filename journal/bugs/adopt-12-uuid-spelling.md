# The UUID of no row matched if the response omitted its hyphens (ADOPT-12)

- **Found by:** a tester (a model), whose part was django-oscar and Parse Server.
- **How it showed:** The candidate stored one UUID and returned another, in hexadecimal digits only or in upper case. Every
  request matched.
- **Cause:** Random values were related only if one's text contained the other's.
- **Fix:** A value that is long enough to contain a UUID is related in lower case and without hyphens.
- **Test:** `a_uuid_is_related_to_its_other_spellings` in `crates/diff/tests/comparison/spellings.rs`, and
  `tests/cases/adoption/wrong_uuid_without_hyphens_matches.py`
