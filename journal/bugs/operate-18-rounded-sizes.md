# Sizes were rounded on their way to the controller (OPERATE-18)

**Found by** an independent tester (a model).

**Symptom.** With `max_body_bytes = "1100KB"`, a body of 1,080,015 bytes was dropped as `body_too_large`.

**Cause.** A size was serialized as text with one decimal, here `1.0 MiB`. The limits of services and stores in a run were rounded in the same way.

**Fix.** A size whose text is not exact is sent as a number of bytes, which earlier releases also read.

**Test.** `a_sample_ratio_ends_the_ramp_and_sizes_stay_exact`.
