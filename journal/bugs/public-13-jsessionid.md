# A draft tokenized the whole of `/cart;jsessionid=ID` (PUBLIC-13)

**Found by** a tester (a model), of masking and drafts.

**Symptom.** Both sides answered 404.

**Cause.** The segment was taken for one parameter.

**Fix.** Its template is `cart;jsessionid={jsessionid}`.

**Tests.** `public/draft_tokenizes_path_with_jsessionid.py`, `a_draft_keeps_a_servlets_path_and_masks_its_session_id`.

**Cost.** A segment has one parameter, so `/items/7;jsessionid=ID` is still tokenized whole.
