# `snapshot verify` passed although a generation was missing (OPERATE-20)

**Found by** an independent tester (a model).

**Symptom.** After an incomplete restore, a generation without its directory was not listed, and the command exited with 0.

**Cause.** It took every generation that it did not find for one of another machine.

**Fix.** A generation is reported as missing if no server has it, or if this machine's snapshot node created it. A worker still skips those that it has not fetched.

**Test.** `crates/shadowtee/tests/database/commands.rs`.
