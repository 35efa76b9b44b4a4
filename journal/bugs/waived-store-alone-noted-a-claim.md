# What only a waived store had noted is lost in a rebuild

Status: open

- **Found by** the seeded simulation of lost ledgers.
- **How it showed.** A prefix was claimed while every other store was cut off. The ledger was lost before they returned, and rebuilt with `--waive` for the one store. The claim was gone, also once that store was back. The same goes for an empty graph's home, and for an unacknowledged write that a query saw on the word of that store's dossiers.
- **Cause.** Any one store is enough to note such a fact, and the returning nodes take the new ledger's dossier in place of theirs.
- **Considered, not built.** Keeping the old dossier and merging it in a second rebuild. That must tell a claim that was lost from one that was given up since, so the waiver would have to record how far the first rebuild's dossier went. It could not bring the seen write back, whose shard has gone on.
- **Test.** `LostHistoryTest.aClaimThatOnlyAWaivedStoreNotedComesBackWithIt`, expected to fail. The simulation excuses exactly these facts.
