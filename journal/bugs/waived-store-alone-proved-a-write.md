# An unacknowledged write that only a waived store had proved is dropped, though a query saw it

Status: fixed

- **Found by** the seeded simulation of lost ledgers.
- **How it shows.** A store dies with a commit that it has not heard of. Another store's dossiers note the commit, and a serving copy shows it to a query. Then the ledger is lost, the first store returns, and the rebuild waives the other. The write, which ended as `WRITE_OUTCOME_UNKNOWN`, is gone.
- **Cause.** Nobody whom the rebuild hears knows of the write, and its shard goes on.
- **Fix.** With [the kept log](../kept-log.md), a query sees a write only once half of the stores hold it, and every start that is not forced hears one of those.
- **What is left.** An operator can still waive all of them after the ledger is lost. That is a stated cost of a forced start, which says so, and begins another history. The write is set aside on their disks, and not deleted.
- **Test.** `LoneWitnessTest.aStoreGetsTheWriteThatAnotherKept`, `aWriteThatOnlyAnotherStoreKeptIsSetAsideIfThatIsWaived`
