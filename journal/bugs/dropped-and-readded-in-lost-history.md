# A store that was dropped and added again in a lost history lost its writes

Status: fixed

- **Found by** an independent test of [the fix](readded-store-lost-after-waiver.md) that it is a sibling of.
- **How it showed.** Only a store that was then waived knew of the drop and of the new store. The rebuild kept the old store and dropped the new one's writes, or failed every time.
- **Cause.** `PartedLayouts` took a store that was added again only if the present layout knew of its drop.
- **Fix.** It takes every store that has a new first shard.
- **Test.** `LoneWitnessTest.aStoreThatWasDroppedAndAddedAgainKeepsItsWrites`
- **Notes.** [Writes to the old store during the waiver](dropped-store-takes-writes-in-a-waiver.md) go with it.
