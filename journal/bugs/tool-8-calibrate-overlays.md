# `calibrate` left unmasked overlays when its terminal closed

- **Found by:** an independent tester (a model).
- **Symptom:** They stayed after SIGHUP, and `teardown` did not remove them.
- **Cause:** Only SIGINT and SIGTERM were handled, and `teardown` did not know the directory.
- **Fix:** SIGHUP ends it as those do. The overlays are under `calibrate/`, which `teardown` removes.
- **Cost:** None.
- **Test:** The tester's script.
