# After two forced starts, neither history could be chosen

**Open.** Found by the ledger's simulation: `RandomFaultsTest#noOrder*` with `-Dseed=66302687 -Dseeds=1`, at 659f05b16. Other builds give that seed another story.

**Symptom.** Three stores share five nodes. A forced start gave one history, which acknowledged a write. The ledger was then put back, and forced to start again with two stores waived, and then put back once more. When all nodes had returned, it waited for an operator to choose.
For each history, `ledger-rebuild --history` asked for further stores to be waived, and then refused because not every store can be. So the cluster stayed down, and the checker could not find that write. No log is deleted while the ledger waits.

**Cause.** It is not traced. It seems that every store is either waived already in a history, or has a keeper with writes of the other.
