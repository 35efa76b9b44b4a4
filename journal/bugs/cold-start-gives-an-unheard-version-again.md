# An old ledger gives out a version that its roll call did not hear of

Status: open

- **Found by** the seeded simulation of lost ledgers. Not shown on a real cluster.
- **How it shows.** The ledger is put back to a copy that lacks only unacknowledged commits. One replica alone has applied them, and misses the roll call. The ledger gives their versions to new writes. The replica returns, looks up to date, and has the lost commits in the place of acknowledged ones. Its peers may copy from it.
  A commit that is still on its way during the roll call does similar harm: its version is acknowledged twice, or a query sees a write that is then dropped.
- **Cause.** A cold start skips no versions, and replicas compare only versions.
- **Tried.** Replicas now testify to [commits that they have only heard of](replica-applies-a-lost-link.md), which closes one way. In the simulation, a `Resume` at every cold start makes the test pass. That was not built into the members: every full restart would skip a billion versions, and too little time was left to test that. It would not cover the same copy put back twice.
- **To avoid it.** After putting back the disks of a majority of members, start every replica node before the members.
- **Test.** `LossScenesTest.aReplicaThatMissedTheRollCallKeepsNoCommitWhoseVersionIsGivenAgain`, expected to fail. The commit on its way has no test of its own.
