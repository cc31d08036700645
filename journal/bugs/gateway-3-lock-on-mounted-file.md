# A candidate's lock on a mounted file failed users' writes (GATEWAY-3)

- **Found by:** a tester (a model), of isolation and the user path.
- **How it showed:** With one SQLite file in `mounts` and a candidate that left a cursor open, 10 of 10 writes in
  production got 500 until the run ended.
- **Cause:** A single file was a read-only bind mount, so the sandbox had the host's inode. A shared lock needs no write
  access.
- **Fix:** No readable file of the host is bound any more. A declared file is taken from an overlay of its directory, of
  which the sandbox sees only that file. The files of `/etc`, and a file that is itself a mount point or whose directory
  cannot be mounted, are copied. Of the other host inodes, the data directories belong to shadowtee, and the six device
  files cannot be created in a user namespace; the threat model lists those.
- **Rejected:** Copying every file: a program or archive of 100 MB would be copied at each start of each sandbox.
  Refusing locks with seccomp: SQLite could then not read.
- **Cost:** One overlay for each declared file. A copied file takes its size in memory for each process, and does not
  follow later changes.
- **Test:** `a_lock_on_a_mounted_file_does_not_reach_the_host` in `crates/shadowtee/tests/sandbox/exec.rs`, and
  `tests/cases/gateway/mounted_file_lock_blocks_production.py`.
