# The fault checker did not expect an excused keeper to fence its stores

Status: fixed

- **How it showed.** `LedgerMishapsTest` failed in one run of four. The ledger was emptied and started without node-3, twice. When node-3 returned, alpha and gamma were fenced, and the checker waited for them to recover.
- **Cause.** The checker's. Entry 892 of era 9829678713 was a write to all three stores, committed by Raft at the kill. Of the keepers, only that on node-3, the leader's node, had synced it. It never settled, and the first forced start went on from entry 890.
  K11 fences for any entry that names the store, settled or not, since node-3 cannot tell this from an acknowledged write that another keeper lost. The split and the second start played no part. The checker salvaged only waived stores.
- **Fix.** `ForcedStarts.startExcused`, for `ledger-mishap` and `two-rebuilds`. A store that was heard may be fenced only if the ledger lost data, and one of its keepers was left out and sets a log aside when it returns.
  The checker then discards that log, so every acknowledged write must be in the running history. Any other fence still fails the run. `ledger-rebuild --without` did not name this cost, and now does.
- **Turned down.** The ledger could end such a fence by itself if the other keepers had run without a break. That is a new rule of K11, which the model has not checked.
- **The 49 answers of views,** where 50 are required, followed from the fence: panels read the fenced stores. Four whole runs had 139 to 200.
- **Test.** `ForcedStartScenesTest.anExcusedNodeFencesJustItsStoresThatALostEntryNames` has exactly which stores are fenced. On real processes, a throwaway patch starved the other keepers for 0.6 s before the kill. Both stores were fenced, and every promise held.
