# `add-replica` waited for a replica that had been dropped

Status: fixed

- **Found by** tests of the operator's tools.
- **How it showed.** Beside a drain of the same node, it had not returned after 150 s.
- **Cause.** It waited up to six hours for the node to serve the shard, without looking at the layout.
- **Fix.** It fails as soon as the replica has left the node, or the shard was split.
- **A lead that was ruled out,** by reading: the stray follower that this leaves. A replica that has yet to vote is a read-only one, so the drain moves it like any other. The copy is sound, has no vote and shows in `cluster status`, and `add-replica` has failed. Its message now says how to promote or drop that copy.
- **Test.** `OperatorCommandsTest.aReplicaThatIsDroppedWhileItCatchesUpIsNotWaitedFor`.
