# An excused node's return stopped a store for a write that nobody was told of

Status: fixed

- **Found by** the fault checker, which was at first [changed to expect it](excused-keeper-fences-heard-stores.md), and then by tests of recovery.
- **How it showed.** A write had reached one keeper of three at a power cut. The ledger was lost, and started without that node. When it returned, the store was fenced, and the advised `salvage --load` undid five acknowledged writes.
- **Cause.** A write was acknowledged as soon as a majority of keepers had its entry. So a keeper's last entry looked the same whether it was in flight, or had been acknowledged with the help of a disk that was since put back.
- **Fix.** A store now holds a write only once a majority of its keepers also have the entry that marks it as settled. Where a majority was heard, a returning keeper fences the store only for marked entries. The same goes for the next forced start, and for a waived store whose majority lacks the entry. The unmarked tail is still set aside.
- **Turned down.** Ignoring any minority's tail needs no second sync, but drops an acknowledged write in silence if another keeper's disk was put back.
- **Cost.** Each write waits for one more round trip and sync at its own stores' keepers, and so does a query that needs it from a replica. The leader tells the other members at once what stores hold, and a replica's request for commits waits for that, or it would rest for 20 ms. The new rule for fences needs level 2. On a busy machine, noise hid the cost: a lone writer's median was 19 ms before and 14 ms after.
- **Test.** `ExcusedNodeScenesTest.aWriteThatNeverTookEffectFencesNothing` and the two scenes after it, which failed before the fix. `anExcusedNodeFencesItsStoreWhen…` kills the keeper in the moment of the acknowledgement.
