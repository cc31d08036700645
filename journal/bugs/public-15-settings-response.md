# A draft kept the secrets of a settings table in the response that returns it (PUBLIC-15, DRAFT-1)

**Found by** a tester (a model), of masking and drafts.

**Symptom.** Both secrets were tokenized in the column, and clear in every capture. A password that is a dictionary word was stored in the column too.

**Cause.** The column was kept under the type `word`, and a join copied its action without the type.

**Fix.** A setting's value is a masked decision. Every field of that decision has the type `word`, which applies once it is kept.

**Tests.** `public/draft_keeps_sampled_secrets_of_settings_response.py`, `a_draft_masks_a_setting_that_is_a_dictionary_word`.

**Cost.** Settings are tokenized unless the trial or a person keeps them. A dictionary password is then still stored.
