# A rebuild from an old note of the layout emptied the stores

Status: fixed

- **Found by** the simulation of lost ledgers, when it was aimed at a cluster that has left its first nodes.
- **How it showed.** A store was drained to a new node. The first node and the ledger then lost their disks, and the operator's folder had a `last-layout` from before the drain, or none. With every node running, `ledger-rebuild` said "with every acknowledged write", and queries gave 200 and no rows. The same steps on a real cluster did the same.
- **Cause.** A rebuild asked only the nodes of the layout that it began with. It took a newer layout from any of those, but an emptied node knows none.
- **Fix.** `NewestLayout` first asks every replica node of `cluster.json`. If all that answer look like a new cluster and another is silent, the command names it and stops, as the roll call does.
- **Test.** `RandomFaultsTest.noAimedLossOfTheLedgerBreaksAPromise`, with `FIRST_NODE_LOST`. Before the fix 19 of its 20 seeds failed.
- **Notes.** A silent node costs the command 1.5 s. If `cluster.json` is as old and lacks the new nodes, nothing can tell.
