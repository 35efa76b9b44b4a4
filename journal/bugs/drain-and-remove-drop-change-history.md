# `drain` and `remove-node` stopped the only node with the changes

Status: fixed

Found by tests of the operator's tools. In a store with one replica, both commands exited 0, and the changes of 800 loads were gone.

**Cause.** They waited for the data and for the ledger's log, but not for the changes, which are fetched in the background.

**Fix.** Both ask the node whether its successors have fetched from every folder that it has, and wait until they have. If the node is silent, they wait until each shard has a voter that awaits no history. See [handing history over](../handing-history-over.md).

**Test.** `HistoryHandoverTest.aNodeCanBeSparedOnlyOnceItsHistoryHasBeenFetched`.

**Cost.** A drain also takes the time to copy up to a tenth of the disk.
