# The only controller or log node could not be replaced (ADMIN-11)

**Found by** an independent tester (a model).

**Symptom.** `--drain` refused: "only 1 controller nodes would remain for 2 replicas".

**Cause.** The required count came from the file, which lists the successor too.

**Fix.** It comes from the voters.

**Test.** `operations/sole_controller_cannot_be_replaced.py`.
