# A rebuild after a waiver dropped a store that had been added under a dropped store's name

Status: fixed

- **Found by** an independent test of [the fix](layout-change-in-waiver-loses-writes.md) that joins two layouts, which caused it.
- **How it showed.** Only the waived store's nodes knew of the new store. After the rebuild its acknowledged writes were gone.
- **Cause.** A store was taken from the lost layout only if it was waived or its id was new, and a store that is added again gets its old id.
- **Fix.** A dropped store is taken too if the lost layout has given it new first shards.
- **Test.** `PartedLayoutsTest.aStoreThatWasAddedAgainUnderItsNameIsTaken`, which failed without the fix.
