# An update that had lost twice held back large writes to every store

Status: fixed

- **Found by** an independent test that checked records under faults.
- **How it showed.** A load into another store took 15 s, until the update's third attempt had ended.
- **Cause.** `IntentLock` took every load, emptying and write of over 1,024 quads for a rival.
- **Fix.** They wait only if they may touch a store that the update's reads depend on (`ReadSet.reach`).
- **Test.** `LongUpdatesTest.itsTurnHoldsUpNoLargeWriteToAnotherStore`
- **Notes.** An update that reads the union of all graphs depends on every store. There is still one claim in the cluster, so a second update that keeps losing waits for it, for a minute at most.
