# Undoing a delete revived a graph that was dropped before the upgrade

Status: fixed

- **Found by** tests of the fixes to backups.
- **How it showed.** `changes --undelete` exited with 0, and its patch refilled the graph.
- **Cause.** 0.4.0 kept no names for a small clear, and the stream passed that on as no clear.
- **Fix.** The catalog notes the version at which a level was reached. `clears=true` is refused for a write from before level 2, since what it cleared cannot be known.
- **Test.** `RangeTest`. It came with the fix; the failure was seen only on an upgraded cluster.
