# A store whose replicas had all lost their disks could not be brought back

Status: fixed

- **Found by** the writer of the runbooks.
- **How it showed.** Its replicas stayed at `catching up`. It could be neither waived nor salvaged while they ran, and the default store cannot be dropped, so that took a new cluster.
- **Cause.** A salvage began only for a fence, or for data that was set aside.
- **Fix.** It also begins if all nodes of a shard answer, and none has any of its data. It needs `--accept-loss`, keeps the store's other shards, and leaves a store that takes writes and a restore.
- **Leads.** `cluster replace` still needs the ledger. Replacing a majority of members that are only cut off would make two ledgers, and the command cannot tell. Starting the node under its old host name loses nothing, and the refusal now says so.
- **Test.** `EmptiedStoreTest`
