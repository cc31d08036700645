# Nothing bounded the memory of spare pairs (BOUND-3)

- **Found by:** a reviewer (a model), from the code.
- **How it showed:** One mismatch started 7 pairs of a service with 40 MB, in a container that declared 512 MiB.
- **Cause:** The numbers of spare pairs were constants.
- **Fix:** A partition measures its serving pair, and keeps as many spare pairs as fit in its share of half the memory. With fewer, it restarts them.
- **Test:** `tests/cases/load/spare_pairs_exceed_memory.py`, which has 3 pairs now. Its limit is a file, and no cgroup enforced it.
- **Cost:** With little memory, a first mismatch waits for up to five restarts in a row.
- **What remains:** A partition always allows two pairs for repetitions, one for confirmations and one for sessions. Each generation and each kind of database has its own pairs.
