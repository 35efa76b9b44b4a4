# An old ledger gives out a version that its roll call did not hear of

Status: fixed

- **Found by** the seeded simulation of lost ledgers. A real cluster of eight nodes then showed it too: the replica answered with two unacknowledged writes, and without an acknowledged one. With the fix the same run holds.
- **How it showed.** The ledger is put back to a copy that lacks only unacknowledged commits. One replica alone has applied them, and misses the roll call. The ledger gives their versions to new writes. The replica returns, looks up to date, and has the lost commits in the place of acknowledged ones. Its peers may copy from it.
  A commit that was still on its way during the roll call did similar harm: replicas applied it, so its version was acknowledged twice, or a query saw a write that was then dropped.
- **Cause.** A cold start skipped no versions, and replicas compared only versions.
- **Fix.**
  1. After a passed roll call a member waits 5 s for every voter and follower. If one stays silent it submits `Skip`, a new command (ledger format 6), which skips a billion versions and notes each shard's gap. It acts only while the era has given out no version, so several members skip once. The settled ids stay for about 70 s, so a write that had committed still learns that.
  2. The skip lists its era a second time, and `TimelineHeader.agreesWith` leaves such skips out of its count. So a gateway that knows more still stops the ledger.
  3. The nodes that answered note the skip before the ledger serves, so the same copy put back again asks for a rebuild. An override had that hole too, and now does the same.
  4. A notice names the era in which its write began, and a replica believes only those of the era that the ledger last named to it. Any other makes it ask the ledger. The roll call has a replica disregard the answers that are on their way, and its peers until the ledger has answered.
  5. A replica takes from a peer no commit between its shard's last one and the ledger's floor.
- **Attempts.** Replicas first came to testify to [commits that they have only heard of](replica-applies-a-lost-link.md), which closed one way. A second attempt submitted a `Resume`, and was withdrawn: a gateway that knew more took that for an operator's skip, and followed it.
  Two parts of the design that came of it were dropped on paper. A random amount more does not do for a copy put back twice, since the first skip may be the longer, and a rebuild then takes the lone replica's word. Ending the replicas' incarnations does not stop a notice that comes after they have joined again.
- **Cost.** A cold start with a replica down takes 5 s more, and skips a billion versions. Writes that had not committed by then may end as `WRITE_OUTCOME_UNKNOWN`. A notice is 8 bytes longer. After a roll call a replica applies nothing new until it has reached the ledger once.
- **Not covered,** from reading the code. A relay that has followed the lost commit can hand it to a replica in the moment before it stops the ledger itself. That no longer holds: a relay now answers only after a fresh round, and only if the members name its own era (`RelayedLostCommitTest`). The replicas of a waived store are not waited for, and cause no skip.
- **Test.** In `LossScenesTest`, each seen to fail without its part: `aReplicaThatMissedTheRollCallKeepsNoCommitWhoseVersionIsGivenAgain`, `aGatewayThatKnowsMoreStopsALedgerThatHasSkipped`, `theSameCopyPutBackTwiceDoesNotSkipToTheSameVersions`, `aCommitThatAPausedGatewayAnnouncesAfterTheRollCallIsNotApplied` and `aCommitInAnAnswerOfTheOldLedgerIsNotAppliedAfterTheRollCall`. Part 5 has no test of its own.
  `LedgerFaultsTest.membersThatMissAReplicaAtAColdStartSkipOnceAndKeepTheirOutcomes` runs real members.
