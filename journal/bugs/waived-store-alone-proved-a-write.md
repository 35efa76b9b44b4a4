# An unacknowledged write that only a waived store had proved is dropped, though a query saw it

Status: open

- **Found by** the seeded simulation of lost ledgers.
- **How it shows.** A store dies with a commit that it has not heard of. Another store's dossiers note the commit, and a serving copy shows it to a query. Then the ledger is lost, the first store returns, and the rebuild waives the other. The write, which ended as `WRITE_OUTCOME_UNKNOWN`, is gone.
- **Cause.** Nobody whom the rebuild hears knows of the write, and its shard goes on.
- **Why it is open.** [Claims](waived-store-alone-noted-a-claim.md) come back because no home changes during a waiver. Data does, so applying the write late could undo later ones, and a write that was not staged cannot be held. That leaves two ways: no store goes on while any is waived, or no serving copy answers for a store that died amid writes. Each breaks a promise after one fault, where this takes three.
- **Test.** `LoneWitnessTest.aWriteThatOnlyAWaivedStoreProvedComesBackWithIt`, expected to fail. The simulation excuses exactly these writes.
