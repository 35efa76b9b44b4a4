# Loading one file again and again pushed out the state before a bad load

Status: fixed

Found by tests of rollbacks. After a bad `load --replace`, five loads of the same file, which changed nothing, left five equal states.

**Cause.** A gateway marks a write as bulk by the quads that it sends. It cannot know how many of them change anything, since writes do not read.

**Fix.** A replica still keeps a state before each marked write. It then compares the shard before and after, in the background, until it has found 2,000 changed quads, or one for a replacement. Only such writes count towards the five.

The shards of a store [add up their counts](uneven-bulk-write-loses-rollback-state.md). Up to 20 states from before lesser writes stay too, and give way first on a full disk.

Merging only equal states was rejected: a reload with one new triple would have defeated it.

**Test.** `HistoryHandoverTest.reloadsThatChangeLittleDoNotPushOutAState`.

**Cost.** A load that changes little is looked up quad by quad, on each replica. A shard can have more than five states.
