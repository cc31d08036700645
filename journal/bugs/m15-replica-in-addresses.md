# A replica that is listed in `addresses` accepts writes (M15, a limit)

- **Found by:** a developer (a model), from the design.
- **Symptom:** A candidate that writes to a read replica matches, unless the operator has listed that one in `replica_addresses`.
- **Cause:** Only the configuration says which address is a replica's.
- **Why no run decides it:** Take two services that write through the second of two `addresses`. For one it is a pooler in front of the primary, and for the other a replica. If only the candidate uses
  it, the configuration, the captures and the change log are equal. The snapshot node would have to send its credentials to each of the service's addresses, and it may connect only to
  `source_url`. Even that one's role can change in a failover, or be a balancer's choice.
- **What the report says:** With several `addresses`, it lists under Untested that each accepted writes.
- **Test:** `replicas::a_replica_that_is_listed_in_addresses_refuses_writes`, which is expected to fail.
