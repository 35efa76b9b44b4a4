# One full disk kept the cluster from restarting

Status: fixed

- **Found by** tests of operations.
- **How it showed.** The ledger said to start a node that was running, or else to force the start.
- **Cause.** A keeper that could not write its promise failed the seal, and counted as silent.
- **Fix.** It keeps the promise in memory, and the cold start asks it once more. Its report counts where a majority of the store's keepers have their promises on disk, since those refuse an earlier ledger without it. Otherwise the message names the disks. No message changed its form.
- **Leads.** A node cannot start on a read-only disk, so that is [a dead keeper](../restart-with-a-dead-keeper.md).
- **Test.** `KeeperDiskScenesTest.oneFullDiskOfThreeDoesNotHoldUpTheStartAndItsEntriesCount`, `twoAreNamed`
