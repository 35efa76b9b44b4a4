# After a salvage, a keyed update that had matched nothing ran again

Status: fixed

- **Found by** restoring a check that `LoneWitnessTest` had lost.
- **How it showed.** The repeat changed data that was written after the first try.
- **Cause.** A salvage brought back only the keys of writes to its store. An update that changes nothing has no store.
- **Fix.** It also brings back the lost branch's keys that have no store.
- **Cost.** A claim or an empty graph has such a key too. If its own store is then discarded, its repeat is answered and not made again.
- **Test.** `LoneWitnessTest.aKeyThatOnlyTheWaivedStoreKnewCountsAfterItsSalvage`, which failed before the fix.
