# A healthy log dropped large records of a host with many tees (SHARD-5)

**Found by** an independent tester (a model), from the code.

**Symptom.** With 12 tees, an exchange with two bodies of 8 MiB was dropped as `log_unavailable`.

**Cause.** Each tee had an even share of the agent's 64 MiB, however empty the other queues were.

**Fix.** A quarter is divided evenly, and any tee may use the rest.

**Cost.** Pages that a queue has used stay resident, so over time each tee may occupy its 39 MiB.

**Test.** `a_record_may_exceed_an_even_share_of_the_host_queue_memory`.
