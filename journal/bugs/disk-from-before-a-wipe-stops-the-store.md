# A keeper on a disk from before a wipe stopped its store, or the ledger

Status: fixed

- **Found by** tests of recovery.
- **How it showed.** One keeper of three fenced its store. If the earlier cluster had had more eras, the running ledger stopped. One member on such a disk took the ledger back to the earlier cluster.
- **Cause.** Both logs were history 0, so the foreign one's entries were taken for lost ones, and its eras for later ones.
- **Fix.** A foreign log counts as an empty one: see [the identity of folders](../identity-of-folders.md).
- **Cost.** A keeper's part needs level 2.
- **Test.** `ForeignFoldersTest`, `RivalClustersTest`
