# A full data disk could end a worker with `SIGBUS` (BOUND-4)

- **Found by:** a reviewer (a model), from the code.
- **How it showed:** It was not observed.
- **Cause:** The memory that a worker shares with a state server was a sparse file on the data disk. The first write to a page needs a block.
- **Fix:** It is a sealed `memfd`, which the server receives on a socket as it starts. `/dev/shm` was rejected, since a container's has 64 MiB.
- **Test:** `the_shared_memory_is_on_no_disk`. No test fills a disk.
- **Cost:** The pages that were used stay in memory, and each state server has one more thread in the worker.
