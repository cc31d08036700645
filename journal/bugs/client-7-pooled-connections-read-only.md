# A command left production's pooled connections read-only (CLIENT-7)

- **Found by:** an independent tester (a model).
- **Symptom:** After `policy check --database`, 20 of 20 of the service's writes failed.
- **Cause:** A transaction pooler with `server_round_robin` passed for a session pooler, since two clients asked in turn. A
  session pooler without a reset query was not checked for.
- **Fix:** Each client also asks twice in a row. Both then leave a harmless parameter, and the pooler is refused if one of
  eight later connections has it.
- **Not covered:** A pooler without a reset query that gives none of those eight a used connection.
- **Cost:** Eight more connections at the first use of a pooler.
- **Test:** `poolers::a_pooler_that_would_give_the_parameters_to_other_clients_is_refused`,
  `database/transaction_pooler_is_not_detected.py`.
