# `calibrate` and the trial of `setup` wrote unmasked values to disk (PAGES-4)

- **Found by:** a tester (a model), whose part was the documents' promises.
- **Symptom:** While an experiment ran, its database files in `DATA_DIRECTORY/calibrate` had the values of the tested columns.
- **Cause:** Snapshots, overlays and unpacked images shared one directory on disk.
- **Fix:** `ExperimentDirectory` is on a tmpfs, with mode 0700, and only unpacked images stay on disk. The experiments are cancelled once the tmpfs has grown by half of its free space or of the available
  memory, which is checked every 50 ms. A lock tells a live directory from that of a killed process, which the next experiment or `teardown` removes.
- **Rejected:** A tmpfs in a private mount namespace would vanish with the process and have a hard size. Without root it needs a user namespace around every sandbox. Encrypting the overlay covers only
  FUSE, and not the WAL or the trial's snapshot.
- **Test:** `operations/calibrate_writes_unmasked_values.py`. No test covers the size limit or the refusal on a host with swap.
- **Cost:** Memory for the trial's copy of up to 1 GiB of tables. Both commands refuse a host that can swap, unless `allow_swap` is set. A container needs a larger `/dev/shm`.
