# A replica left out of a rebuild could return with a dropped commit

Status: fixed

- **Found by** reading the code.
- **How it showed.** Only in the code and in the test. The replica stayed out of service, and could hand the commit to a peer.
- **Cause.** Nothing said that those versions had been skipped.
- **Fix.** The ledger remembers each shard's gaps. Peers ignore commits in them, the replica sets its folder aside, and no replica answers with a commit that the snapshot does not have.
- **Test.** `LedgerRebuildTest.aReplicaThatMissedARebuildGivesUpTheCommitThatItDropped`. It failed with the rule taken out. The other two guards have no test.
