# The echo of a tokenized gRPC `float` differed from production (REPORTED-4)

**Found by** a tester (a model).

**Symptom.** About half of such responses were inconclusive.

**Cause.** Messages are stored as JSON. Production's response had the token with all its digits, and the control's had it after rounding to 32 bits.

**Fix.** From masking algorithm 8 on, the token of a `float` in a binary message is stored as it is after encoding and decoding. The service gets the same bits as before.

**Test.** `the_token_of_a_float_equals_its_echo`.

**Cost.** One offset for each decoded `float`. A message that is JSON on the wire is not rounded.
