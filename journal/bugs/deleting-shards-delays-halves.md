# A node that was deleting split shards opened new halves late

Status: fixed

- **Found by** the fault checker [on two cores](../splits-on-slow-hosts.md), once the other causes were gone.
- **How it showed.** Queries and writes got 503, "shard id 30 is not open", with every node up. One node opened a half 9 s after its split.
- **Cause.** One thread followed the layout, and also handed over and deleted old shards. That took about four seconds for each, and in a run of splits the first parents fall due while later ones are being split.
- **Fix.** `ShardSweeper` does that on a thread of its own. It claims one shard at a time, and only under the layout that the node follows, so that no shard starts in a folder which is being deleted.
- **Test.** `FreshHalvesTest.halvesOpenWhileTheirNodeHandsAnotherShardOver`.
