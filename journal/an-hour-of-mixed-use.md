# An hour of mixed use on small heaps

**The run.** Three nodes with all roles and heaps of 600 MB, and a standby that followed a growing backup, shared three cores with other work. It was one run, of f139f43d.
Twelve clients sent about 18,000 requests, with a burst every two minutes: eighteen kinds of query in all formats, searches, panels, `SERVICE`, past versions, updates, loads, patches, replacements, rollbacks, exports and the change stream.
Half of the requests were cut off: while sending, before or during the answer, after a stall, by a half-close, or by a short `timeout`. It had no TLS or tokens, and no node was stopped.

**The result.** No node died, and none logged an error. The serving copy, the replicas and the standby ended with the same count.
After 90 idle seconds each gateway had booked under 15 KB, and its lanes were empty. The only new threads were those of pools that start on first use. No spool, spill or load file was left, open or not.
Fourteen deleted files were still mapped on each node. A short second run showed such files to be text indexes, which are unlinked once built.

**A second hour,** of 449ae540, had 17,700 requests and the same result. Each gateway ended with 8 KB booked. In this run, at least, the script's `DELETE /queries/ID` never found a query to cancel.

**What it missed.** Its widest query had 200 patterns. [Far wider ones](bugs/wide-queries-kill-gateway.md) did kill a gateway.

## What tests check as they close

| Cluster | Booked memory | Lanes | Held versions |
|---|---|---|---|
| In the test's process | Yes, but for replicas' cursors | Yes | Yes, unless the test stopped a node's loops, or left a cursor |
| Of processes | On gateways with no replica | Yes | Only through the lanes, since a running request is what keeps one |

A planted leak of a copy's views failed the check. Nodes with no gateway have no metrics, and are not asked.
