# Who can tell that the ledger is old

*Superseded by [the kept log](kept-log.md).*

**Problem.** With all three members' folders put back from copies, queries got status 200 without 1,072 writes. The old summary said that no store had the predicate, so no replica
was asked, and none could object. The only guard was for a ledger with no write at all, and there every gateway asked every shard.

A write is acknowledged only once [a majority of each shard has synced its commit](rebuild.md#the-last-writes). So any majority of a shard knows whether the ledger lacks something.

| Option | Why not |
|---|---|
| Each gateway asks every shard after a cold start | 1,000 gateways by 72 nodes, with a TLS handshake each, just when all are cold. |
| Replicas confirm through the log, and the catalog marks the stores that have not | Each mark takes a version, so an old ledger reuses versions before it knows that it is old. It also frees few queries: one on the union either reads or skips every store. And a running replica would notice the start only at its next poll. |
| **Each member asks each voter's node, and takes no read or write until then** (ce75591) | Kept. One question from each member to each node, and no stored state. A member that joins a running majority asks nothing. |

These were reasoned out and not timed. The price is that one dead store stops a cold start, until `ledger-waive`. A waiver is not stored: the store may come back, and then it is a witness again.

One voter that is ahead is enough to stop the ledger, where a running one waits for a majority of them. A sound ledger that has just started has every commit, so no honest replica can be ahead.
Layout epochs are compared too, since an old ledger does not even know the nodes of a store that was added later.

The checker's `rolled-back-ledger` found 157 stale answers in one episode on 89dfa10, and none afterwards. We had added a query that needs no store for it, but the ordinary ones were caught too.

A rollback over nothing but settings cannot be seen, because no replica keeps those.

## A failing disk is not a corrupt folder

Ratis throws the same `IOException` for both, and any failure to open set the folder aside. With `fsync` failing on all members, that left a majority "without data".
Now the disk must take a write and a sync before and after, the failure must not come from a system call, and it must happen twice. A sector that never reads again
therefore waits for an operator, which is the safer mistake.

With `strace` failing every sync of three members for 8 s, writes resumed about 3 s after it ended, and no folder was set aside.

After a failed sync, Linux may show bytes that it will never write. So each start copies the open log file and syncs the copy.

Ratis never syncs the log's folder. On ext4 a new file's own sync happens to cover its name, but nothing promises that. Members now list the folder at each entry and sync it when the names
have changed, which was 3% of a leader's samples at 1,500 writes a second. Its time stamp would be cheaper, but can miss two changes in one tick.

## Revocations

Replicas keep no tokens, so a ledger put back to just before a revocation passed the roll call, and the revoked token got a 200. The manual told operators to revoke again.
A revocation is now followed by a write that deletes a quad which cannot exist, so the default store's replicas know a later version than such a copy. It waits 1.5 s at most,
since a revocation must work while that store is down; only then is the gap still open. Giving replicas the settings would close it for all of them, at the price of a new kind of commit, and was not built.
