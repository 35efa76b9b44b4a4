# A lost default store that was once split could not be used again

Status: fixed

- **Found by** an independent test of the operator's tools.
- **How it showed.** After the manual's steps the rebuild succeeded, but the store's replicas stayed at "catching up", and `restore --store` failed.
- **Cause.** A shard that was split off must first inherit its parent's last version, which no folder had any more.
- **Fix.** If no replica has anything of a shard, or of any that it came from, a rebuild has it start empty, as a shard that was never split does. A running replica starts again when it hears of that.
- **Test.** `LostLedgerTest.aLostDefaultStoreThatWasSplitIsUsedAgainAfterARebuild`
