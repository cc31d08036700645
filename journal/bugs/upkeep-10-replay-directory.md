# `teardown` left the overlays of an interrupted `shadowtee replay` (UPKEEP-10)

- **Found by:** an independent tester (a model).
- **Symptom:** About 155 files stayed in `replay-XXXXXX`, unnamed.
- **Cause:** `teardown` knows only fixed subdirectories.
- **Fix:** The command works in the subdirectory `replay`, which `teardown` knows.
- **Not covered:** Directories that earlier builds left.
- **Cost:** None.
- **Test:** `operations/teardown_leaves_replay_directory.py`.
