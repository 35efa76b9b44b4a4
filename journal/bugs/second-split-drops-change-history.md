# Two splits in a row deleted the store's changes

Status: fixed

Found by tests of the change stream. After 800 loads and two `cluster split` commands, `/changes` gave `VERSION_GONE` for all of them, on every replica and for good.

**Cause.** A half serves after a second, and goes on fetching its parent's changes. A quarter asked the half for its list, took the short list as whole, and told the nodes that it awaited nothing. They then deleted the folders that had the rest.

**Fix.** A listing names the folders from which its owner still awaits history, and the asker awaits those too. A folder is deleted only after its successors have fetched from that very folder. See [handing history over](../handing-history-over.md).

**Test.** `HistoryHandoverTest.aQuarterGetsTheHistoryThatItsHalfStillLacked`.
