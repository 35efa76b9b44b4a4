# A standby stops at a gap in which a prefix went to another store

Status: open

- **Found by** reading the follower's design.
- **How it showed.** The follower waits, and names the graph. The standby keeps the prefix of history that it had, and the backup restores into a new cluster.
- **Cause.** A load sends each graph to the home that it has before the load, also when the load empties that store. Without a gap the standby sees the emptying as a write of its own.
- **Fix.** None. Emptying the standby first would do it, but its readers would see no data meanwhile.
- **Test.** `StandbyTest.aStandbyFollowsAPrefixThatWentToAnotherStoreDuringAGap`, expected to fail
