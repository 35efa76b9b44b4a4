# A change of the layout during a waiver made the next rebuild drop acknowledged writes

Status: fixed

- **Found by** an independent test of the operator's tools.
- **How it showed.** A store was split while the others were down, and waived after the ledger was rolled back. Another store was split during the waiver. The next rebuild lost all that the first had been sent since its split. With a smaller change it failed for good.
- **Cause.** Two histories gave out the same epochs and shard ids, and the rebuild took one whole layout by its epoch.
- **Fix.** During a waiver no shard is made. The next rebuild takes the waived stores' shards from the dossier that reaches furthest, and the rest from the present layout (`PartedLayouts`). No voter leaves either, since its log may be the only proof of a write that it shares with the waived store: a split or a drain could tear that.
- **Test.** `LoneWitnessTest.aSplitThatOnlyAWaivedStoreNotedKeepsItsWrites` and `noShardIsMadeAndNoVoterLeavesDuringAWaiver`, which failed without the fix.
- **Notes.** The client refuses these changes, so the ledger replays old logs as before. Not covered, and not run: a store that was moved to other nodes while every other was down, and whose nodes are absent when the ledger returns. [One that was added](added-store-missing-from-answers.md) was shown and fixed later. Cost: splits, drains and new stores wait until the waived store is back or dropped.
