# A small restore of all stores kept no state for a rollback

Status: fixed

- **Found by** an independent test of the stores.
- **How it showed.** After a whole `restore` of a few quads, no replica had a kept state, though the manual calls a restore a bulk write.
- **Cause.** It is a load that replaces nothing, so only its size counted.
- **Fix.** The command sends `restore=true`, which makes a load a bulk write in each store that it writes to. Going by `keep-labels` [took in other loads](small-loads-of-labels-end-kept-states.md).
- **Test.** `SmallRestoreTest`
