# `apply --sample-ratio` did not override a ramp (OPERATE-14)

**Found by** an independent tester (a model).

**Symptom.** `apply --sample-ratio 0` printed "copying 0.00%" while about half of the sessions were still copied.

**Cause.** The change kept `sample_ramp`, which takes precedence until it ends, and the message showed only the ramp's target.

**Fix.** A ratio on the command line ends the ramp, and the message shows the ratio that applies now.

**Test.** `a_sample_ratio_ends_the_ramp_and_sizes_stay_exact`.
