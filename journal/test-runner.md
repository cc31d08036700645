# Running the tests concurrently

**Problem.** CI took 40 minutes. It compiled three profiles, and ran every step in sequence.

**Decision.** All suites use the dev profile, which compiles during installation and linting. Each group of suites has its own cores,
and each test its own namespaces. We rejected `nice`, because a sandbox test reads its nice value, and one shared set of cores,
because the fault test's timing would depend on other suites. CI no longer compiles the release profile.

Each suite ran once on 6 cores of an overloaded machine, partly at the same time as the others:

| Suite | Seconds |
|---|---|
| 1,482 Rust tests, which used 68 core-minutes | 1,872 |
| 184 case scripts, six at once | 1,208 |
| Accuracy | 754 |
| Faults | 332 |
| Formats | 183 |

**Wrong guesses.** We expected the last three to take 3 minutes together, so they first shared cores. Accuracy now has its own.
`known_l3_long_session_after_failover.py` stopped showing its bug, probably because the slower agent dropped uploads. It now waits until each is saved.

**Directories.** Every moved case script kept its file name and content.
