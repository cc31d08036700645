# A draft judged arrays, composites and geometric columns by their names (ADMIN-21)

- **Found by:** a tester (a model), whose part was the operator's tools.
- **Symptom:** Home positions in a `circle` and in an array, and a `macaddr`, were kept without a decision.
- **Cause:** The masker lists no leaf of those types, and a field without values fitted any name.
- **Fix:** A draft classifies the elements of an array, and the text of any other such value. A number as precise as a coordinate no longer fits the name of an enum.
- **Test:** `masking/draft_keeps_unsampled_column_types.py`
- **Cost:** None.
- **Still true:** `policy check` does not read those values.
