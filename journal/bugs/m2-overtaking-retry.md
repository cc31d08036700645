# A retry that overtook its request was a match (M2)

- **Found by:** the accuracy test.
- **How it showed:** Double submits caused 2 to 7 false matches in 6,000 requests.
- **Cause:** A lane took suspects in the order of their responses, so the retry ran before its request's patches
  existed.
- **Fix:** In ae52d3d. Overlapping writes are ordered by their start, and a patch counts from its commit time. [The
  two-stage replay](../two-stage-replay.md) has the details.
- **Test:** `tests/cases/concurrency/known_m2_double_submit.py`
