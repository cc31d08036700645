"""DRAFT-1: the type `word` of a kept setting admits a password that is a dictionary word.

Trigger:  the policy keeps `settings.value` as a `word`, as after a decision or the trial. The mail password is a word.
Expected: the password is tokenized.
Actual:   the snapshot has it in clear.
Baseline: a password of random characters.
"""

from baseline_checks import check_stored_values, select_variants
from user_cluster import Case

PASSWORDS = select_variants(baseline="kV8q2Lm7Xw4Z", dictionary_word="marmalade")
case = Case(
    '[table.settings]\nkeep = ["name", "value"]\ntypes.word = ["value"]',
    schema="CREATE TABLE settings (name text, value text);"
    + "".join(
        f"INSERT INTO settings VALUES ('smtp_password', '{it}');" for it in PASSWORDS.values()
    ),
)
case.run_test(lambda cluster: check_stored_values(cluster, PASSWORDS))
