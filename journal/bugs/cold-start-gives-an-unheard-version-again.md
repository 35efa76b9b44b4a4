# An old ledger gives out a version that its roll call did not hear of

Status: open

- **Found by** the seeded simulation of lost ledgers. Not shown on a real cluster.
- **How it shows.** The ledger is put back to a copy that lacks only unacknowledged commits. One replica alone has applied them, and misses the roll call. The ledger gives their versions to new writes. The replica returns, looks up to date, and has the lost commits in the place of acknowledged ones. Its peers may copy from it.
  A commit that is still on its way during the roll call does similar harm: its version is acknowledged twice, or a query sees a write that is then dropped.
- **Cause.** A cold start skips no versions, and replicas compare only versions.
- **Tried.** Replicas now testify to [commits that they have only heard of](replica-applies-a-lost-link.md), which closes one way.
- **A second attempt, built and withdrawn.** After a passed roll call, a member waited 5 s for every replica, and if one stayed silent it submitted a `Resume`. It did so only while the era had given out no version, and never after an operator's command. The new era's name was derived from the last, so that several members skip once.
  The test passed. Of 1,500 seeds one failed, with the symptom of [a write found late](held-write-passes-a-later-one.md). The members' part was not run against an absent replica.
  But it broke a promise. `Introduction.agreesWith` takes any skip of half a billion for an operator's, so a gateway that knew more than the old ledger followed it, where today it stops the ledger. The simulation's checks do not notice that; a scene played by hand did.
  Also, every cold start with a replica down would skip a billion versions, and end the writes in flight as `WRITE_OUTCOME_UNKNOWN`.
- **What to build.** That attempt, with a new command in the place of `Resume`, so that old logs replay as before:
  1. It marks its era as not an operator's, and `agreesWith` lets only an operator's era excuse a reader that knows more. Write that scene first.
  2. It notes each shard's gap, as `Resume` does, and keeps the settled ids, so that a write in flight still learns its outcome.
  3. It skips a random amount more, for the same copy put back twice. The leader's command carries the amount.
  4. The roll call fences the replicas that it hears, as a rebuild's survey does, for the commit on its way.
- **To avoid it.** After putting back the disks of a majority of members, start every replica node before the members.
- **Test.** `LossScenesTest.aReplicaThatMissedTheRollCallKeepsNoCommitWhoseVersionIsGivenAgain`, expected to fail. The commit on its way has no test of its own.
