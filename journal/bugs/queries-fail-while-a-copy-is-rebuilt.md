# Seven queries failed while a full copy was rebuilt

Status: not reproduced

- **Found by** [one run](../swapping-tables.md) of 11,046 queries. Their errors are not recorded.
- **Tried.** Two gateways with copies of 14 MiB took sixteen patches, beside six stalled exports, on three crowded cores. Both copies outgrew their limit, were dropped, and were built anew for less data. All of 18,838 queries were answered rightly: 8,130 by a copy, 5,462 by the stores, 4,809 by both and 437 by the other gateway. No patch took over 2.2 s.
- **By reading.** A query whose copy closes before it opens it is planned again for the stores, and an open view keeps its tables. One that reaches the stores too late for its snapshot [now begins again](query-fails-when-its-snapshot-is-gone.md).
- **Not ruled out.** That run had 21 million triples, about sixty times as many, so its stores may simply have been too slow.
- **Seen on the way.** One copy stood at 1.14 times its limit just before it was dropped, where a tenth is allowed. Each patch added 6% of the limit. That was not traced. One load whose new terms alone were larger than the limit did not show it.
