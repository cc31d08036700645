# A wrong constant within a random value matched (REVIEW-12, M9, VALUE-1)

- **Found by:** an independent tester (a model).
- **How it showed:** A wrong amount between two Base64 values, after a random prefix, in Base64 JSON or in a cookie
  matched. So did a wrong value in a column that is random for other requests (M9), and a reversed list with random
  ties.
- **Cause:** A format is learned for a field. It cannot say which parts of one request's value are random.
- **Fix:** `profile/invariants.rs` intersects, over the rounds of a request, the ways in which the sides differ: whole
  values, words, bytes at an index, and pairs of elements in opposite orders. While any is left, the request gets
  another round. After 14 it is a deviation, which must then outlast restarts like any other.
- **Rejected:** A better alignment of two texts, which cannot tell a constant word from a random one. A learned limit on
  the length of the differing span, since one round that passes by chance makes a match.
  Eight rounds blamed a shuffled array in 1 of 36,000 generated requests.
  Skipping the bytes of rounds with a running clock left those of one exact round standing for 28 rounds.
- **Cost:** A request that is executed again needs at least two rounds if its noise has a constant part, is a choice or
  is an order. A value that each process draws once costs 14 rounds and a restart, once for each field.
- **Second fix:** Parts of varying length on both sides shift every index of a constant. A run of 4 bytes that only one side has is now such a way too, wherever it is.
- **Remains:** Such a constant matches if it has fewer than 4 bytes, is in a term above 256 bytes, or first differs after the field's first 1,024 draws, when one round suffices.
  Once a field
  has a part that each process draws, only those of its first and last
  128 bytes that have never varied are checked.
- **Test:** `crates/diff/tests/comparison/constants.rs`, and
  `tests/cases/comparison/constant_between_random_terms_is_match.py`
