# What a rebuilt ledger can know

**Problem.** `ledger-rebuild` is for a ledger whose majority has lost its data. It should keep every acknowledged write, and open nothing that was closed.
Three holes were found: one by rereading the manual's caveats, and two by the fault checker's first runs of `lost-ledger`.

## Revoked tokens came back

Tokens and revocations are settings in the catalog. A rebuild from replicas alone forgot both. Issued tokens then failed, which is safe, but the root token is a
file on each gateway, so a revoked one worked again. The manual only advised replacing it first. A survivor whose log is a little behind can bring back any token.

| Option | Why not |
|---|---|
| Replicas keep the settings too | They do not follow the catalog, and a revocation would have to wait for them. |
| A gateway notes the revocation beside its secret | It misses one that was down, and one that is made later from the deployment's folder. |
| End tokens only if replicas show that commits were lost | A revocation touches no shard, so no replica can show that it was lost. |
| **The restoring command itself replaces all settings**: the root token is revoked, and one new token is issued | Kept. There is no moment in which an old token works. Its price is that every client needs a new token. |

These were reasoned out and not timed. `ledger-override` keeps the tokens: it resumes from a member's log, and loses nothing unless a running member has lost data.

## The last writes

In seed 4901 every process was killed some milliseconds after a write was acknowledged, and all three ledger folders were deleted. The write was staged on a majority, but no replica
had synced the fact that it had committed. The rebuild dropped it.

A staged batch looks the same whether its write was acknowledged, refused after staging, or never staged on its other shards. Only the ledger knew.

| Option | Cost |
|---|---|
| Apply every batch in doubt | It tears writes, and applies some after `WRITE_NOT_APPLIED`. |
| Acknowledge only once a replica has synced the commit | A third synced round in every write, whose p99 already misses its target. |
| Have batches name their shards, sync each refusal before reporting it, and apply the rest | A new log format, and more unknown outcomes when a shard is unreachable. The order of the writes in doubt is still lost. |
| **Drop them, and say how many there were** | Kept. With none, the operator knows that nothing was lost. |

Only the last was built. So "every acknowledged write" holds if the replicas outlive the ledger by a moment, and not if all crash at once and a majority of the ledger's disks
never comes back. That is outside the fault model. The second option is the one to measure if a user needs it.

## Old answers from an empty ledger

In seed 5005 all three members were wiped while the gateways ran on. They formed a new ledger at version 0, and served for 0.8 s until replicas reported. A gateway took
that as proof that nothing was newer than its own catalog, and gave 157 answers that lacked two acknowledged writes. We had thought this case closed, but the
guard for an empty ledger looked only at the gateway's own catalog, so it protected gateways that had just started. The reader even wrote its version back to the new members.

Rounds never go backwards in a sound ledger. So a reader now disbelieves a majority, or a relay, that knows less than its own last round returned.
