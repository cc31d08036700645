# The type `id` kept any text (PUBLIC-4)

**Found by** a tester (a model), of masking and drafts.

**Symptom.** A name with an address, and a card number, were stored from `order_id`.

**Cause.** `id` replaced `number` for 13 or more digits, and admitted everything.

**Fix.** `id` admits what `label` does. A draft writes it only for 14 to 16 digits, the lengths at which bare digits are taken for cards, if a sampled ID also starts like a card or a phone number, and lists the field in a decision.

**Tests.** `public/drafted_id_type_keeps_any_text.py`, `no_type_keeps_a_name_or_an_address_of_common_words`, `a_draft_masks_a_card_in_a_field_whose_long_identifiers_cannot_be_cards`.

**Cost.** Masking algorithm version 7.

**Limit.** One in ten IDs with a card's prefix and length also has its checksum, so nothing tells a card in such a field from an ID. Tokenizing the decision hides both.
