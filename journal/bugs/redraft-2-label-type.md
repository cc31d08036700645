# A drafted type gave one value two masked forms (REDRAFT-2, REDRAFT-3, REDRAFT-4)

**Found by** a tester (a model), of masking and drafts.

**Symptom.** The type `label` tokenized `On Hold` in a column whose domain lists it, which ended the change log. It tokenized the
same label in a response while an enum column kept it. A `sku` was a `label` in a request and a `number` in its column, so lookups got 404.

**Cause.** The sample lacked the checks of domains, and `declare_types` ignored joins by value, except for `id` and `phone`.

**Fix.** A domain's list of labels removes the column's type, as a table's does. `label` spreads over confirmed joins. An output has
no type if it has the name and the labels of a kept column whose schema has a label that `label` refuses.

**What failed.** Finding that output among the joins by value: an enum column had none.

**Rejected.** Removing the type of an input too: a user can send any text in it. An input with such an unsampled label is still tokenized.

**Tests.** In `public/`: `drafted_label_type_violates_domain.py`, `drafted_label_type_tokenizes_enum_label.py`, `drafted_number_type_breaks_lookup.py`.

**Cost.** One catalog query for each sampled database. Such an output keeps any text that no detector matches.
