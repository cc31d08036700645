# A replica that is listed in `addresses` accepts writes (M15, open)

- **Found by:** a developer (a model), from the design.
- **Symptom:** A candidate that writes to a read replica matches, unless the operator has listed that one in `replica_addresses`.
- **Cause:** Only the configuration says which address is a replica's.
- **Why it is open:** The snapshot node would have to send its credentials to each of the service's addresses, and it may connect only to
  `source_url`. Even that one's role can change in a failover, or be a balancer's choice.
- **Test:** `replicas::a_replica_that_is_listed_in_addresses_refuses_writes`, which is expected to fail.
