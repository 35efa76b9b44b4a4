# What a rebuilt ledger can know

*Superseded by [the kept log](kept-log.md).*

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

We first dropped such writes and said how many there were, calling the loss beyond the fault model. That was wrong: P2 speaks only of a store's replicas. With gateways 20 ms from
replicas it happened in three rebuilds of three.

| Option | Outcome |
|---|---|
| Apply every batch in doubt | It tears writes, and applies some after `WRITE_NOT_APPLIED`. |
| Have batches name their shards, sync each refusal before reporting it, and apply the rest | Free on the usual path, and our first choice. It is not correct. Of two staged transfers from one account the ledger took one, and no replica can tell which. Two overlapping writes to one triple may swap their order. Not built. |
| The leader sends each entry's ids to one shard's replicas before it answers | Two syncs for an entry, not for a write, and it could hide a version until it is safe. But one store's writes would then rest on another store's replicas, which may share the ledger's machines. Not built. |
| Commit first, with the quads in the record, and let replicas sync once, afterwards | One sync and a round fewer. But a write to a dead store would commit, and could not be answered "not applied"; and each shard's log would need the whole write, or a rebuild tears it. Not built. |
| **Acknowledge once a majority of each shard has synced the commit** (ce75591) | Kept. A round trip, and a second sync unless it is shared. |

The second sync is paid for by sharing. At first a replica guessed by itself whether to hold its answer for the next batch's sync. That would have cost a few clients that each wait for their answer 25 ms
a write, so the [gateway decides](patient-writes.md). On a quiet machine, in µs of the log threads for one write:

| Writes a second | 750 | 3,000 | 10,000 |
|---|---|---|---|
| One sync, at once (89dfa10) | 292 | 227 | 268 |
| Two, shared (d93c238) | 284 | 134 | 82 |

A write that may not wait pays for both. That was not timed.

What the rule needed besides:

- **A repeat is an acknowledgement too.** Its first try's gateway may have died at the commit. The ledger names the shards that have not reported that version, and the repeat confirms them.
- **Every shard confirms, not one.** One would do for atomicity. But a transfer that is kept could then rest on an earlier one that is dropped, leaving an account two balances. For the same reason a conditional write is staged only on a voter that has applied what it read.
- **A late hint.** A paused gateway could bring a commit after the rebuild had surveyed the replica, and then acknowledge it. The survey ends the incarnation, and the next believes no hint below the ledger's floor.
- **Replicas note the layout on disk.** They had it only in memory, so after a crash the rebuild looked for a moved shard where it used to be, unless the operator's folder knew better.
- **Idempotency keys travel in the batch**, or a repeat across the rebuild applied twice. The checker used to hold its repeats back for that, and no longer does.
- **Counts are taken anew.** With zeros, the planner took a serving copy to be thousands of times its size.

`hindsight faults --nodes 8 --faults crash-and-lost-ledger` puts gateways 20 ms from replicas, kills every process amid writes and wipes the members. Seed 2 made 12 rebuilds on d93c238 and seed 3 made 17 on 200a047.
None of 27,990 acknowledged writes was lost, and no other promise was broken. On 89dfa10, one such rebuild lost four.

Left open: a write that was never acknowledged can be seen by a query and then dropped. Only the third option closes that.

The fourth option was [built later](unstaged-writes.md), for busy gateways.

## More names than a command holds

All names travelled in one command of 15 MiB, so a catalog between that and its limit of 40 MiB could not be rebuilt. A larger command would have cost every member 32 MiB more of buffers.
Several restores, each with some names, would let a crash between them leave a ledger that has the new layout and the old tokens, and passes its roll call.
So the encoded restore travels in slices, which the state machine only collects until the last. These were reasoned out and not timed.

## Old answers from an empty ledger

In seed 5005 all three members were wiped while the gateways ran on. They formed a new ledger at version 0, and served for 0.8 s until replicas reported. A gateway took
that as proof that nothing was newer than its own catalog, and gave 157 answers that lacked two acknowledged writes. We had thought this case closed, but the
guard for an empty ledger looked only at the gateway's own catalog, so it protected gateways that had just started. The reader even wrote its version back to the new members.

Rounds never go backwards in a sound ledger. So a reader now disbelieves a majority, or a relay, that knows less than its own last round returned.
