# A name that was taken under a prefix stayed in its old store on a standby

Status: fixed

- **Found by** `RandomBackupTest`, with seed 19.
- **How it showed.** The standby kept a graph's home in the store that had given it up, where its later quads would have other readers.
- **Cause.** The change stream told only of names that became listed. One that falls to the taker's prefix leaves the list.
- **Fix.** From level 2 it gets an `H graph` line too.
- **Test.** `StandbyTest.aNameThatIsTakenUnderAPrefixLeavesItsStoreOnTheStandbyToo`.
