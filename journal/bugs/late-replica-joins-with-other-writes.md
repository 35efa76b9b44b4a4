# A replica that was ahead of the ledger joined once the versions passed its own

Status: fixed

- **Found by** tests of recovery, as a guess, which a test then showed.
- **How it showed.** All disks but one replica's were put back to before a write, and the cluster started without that replica. On its return it stayed out, and the store served without the write. After more writes it joined, with other data under the same versions.
- **Cause.** Within one history, only version numbers were compared.
- **Fix.** Before a folder is opened, the ids of its commits are compared with those that the ledger lists, or else with the logs of a majority of the voters. A commit that they lack fences the store. If the shard has had no write since, `cluster salvage` brings the commit back. Otherwise the folder is set aside. A folder that does not name this cluster fences nothing. A replica that runs through a cold start makes the same check within seconds.
- **Tried first.** Checking only where a keeper had missed the seal. Its higher promise can end the era, and the next start does seal it. Then a check by a snapshot, which a node is refused for good once it has seen a lost version; the test failed only when it happened to have.
- **Cost.** A replica reads its log twice more at each start, and asks the ledger once or twice.
- **Where both branches wrote,** the lost writes at first only stayed in `aside/`, since a salvage made patches from logs alone. It now replays such a folder by itself, finds the commit at which it parts from the others, and saves the difference as a patch. [Split and moved shards](late-replica-of-a-split-shard.md) came later. All this needs more outdated disks than the promises allow.
- **Test.** `LostCommitsTest`
