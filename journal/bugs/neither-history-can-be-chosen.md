# After two forced starts, neither history could be chosen

Status: fixed

- **Found by** the ledger's simulation: `RandomFaultsTest#noOrder*` with `-Dseed=66302687 -Dseeds=1`, at 659f05b16. Other builds give that seed another story.
- **How it showed.** One forced start dropped a store, added it again on other nodes, and acknowledged a write. The ledger was then lost, and forced to start on the remaining nodes with the other stores waived. When all nodes had returned, it waited for an operator to choose. For each history, `ledger-rebuild --history` asked for further stores to be waived, and then refused because not every store can be. The cluster stayed down, with that write on disk but out of reach.
- **Cause.** Two rules left no order between them. A store that holds another history's writes must be waived, which keeps it out of service until it is fenced. And a waived store does not keep the log, so one store must be left. Here each history lacked writes of every store that it counted.
- **Fix.** Only an order that waives every store is treated differently, and it was always refused before. The stores in it that are heard, and hold another history's writes, stay in the roster, and the era's first entry fences them. That is what already happens to a store with a replica that is ahead of the log, so no entry or message is new. The operator must still name each of them. Fencing every such store in place would be simpler, but would change orders that work today.
- **Test.** `RivalHistoryScenesTest`. With the same change, the storm at 659f05b16 recovers and finds the write.
