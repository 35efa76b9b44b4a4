# What only a waived store had noted was lost in a rebuild

Status: fixed

- **Found by** the seeded simulation of lost ledgers.
- **How it showed.** A prefix was claimed while every other store was cut off. The ledger was lost before they returned, and rebuilt with `--waive` for the one store. The claim was gone, also once that store was back. The same went for an empty graph's home, a revoked root token, and the key of an update that matched nothing.
- **Cause.** Any one store was enough to note such a fact, and the returning nodes took the new ledger's dossier in place of theirs.
- **Fix.** A rebuild records how far its homes reach (`Weighed`). A waived store's node that has noted more keeps its dossier, and has the ledger ask for a rebuild. No home changes during a waiver, so that one takes the homes that reach furthest and merges nothing. A claim or an empty graph is acknowledged only once its own store has noted it, since the others may be lost for good.
- **Test.** `LoneWitnessTest.whatOnlyAWaivedStoreNotedComesBackWithIt` and `aHomeIsNotAcknowledgedUntilItsOwnStoreHasNotedIt`, which failed without the fix. The first replaces the test that was expected to fail, which ruled out a second rebuild. The simulation no longer excuses these facts.
- **Notes.** [A write that was only seen](waived-store-alone-proved-a-write.md) is still open. Cost: a claim or `CREATE GRAPH` for a store that is down ends as `WRITE_OUTCOME_UNKNOWN`; the first write to a graph waits for its own store's dossiers, 250 ms at most; a waiver ends in a rebuild more often; protocol 6.
