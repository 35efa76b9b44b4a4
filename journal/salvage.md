# Salvage and idempotency keys

## The problem

On a real cluster, a keyed write was left behind, salvaged and then repeated, and it was there twice.
The opposite was possible too: the key of a write that a salvage undid stayed, so its repeat was acknowledged and did nothing.

## Options

| Option | Outcome |
|---|---|
| Remember the keys after the load, as a restore does | Not built. The load ends the fence, and clients that are retrying come first. |
| One command that sets all of the store's keys | Not built. It would be a second way to restore keys. |
| The decision forgets what it undoes, and the keys are remembered before the load | Chosen. The decision runs once, remembering can be repeated, and the store takes no write in between. |

A write that is back only in part can be neither acknowledged nor applied again, so its repeat is refused. Keys of writes that changed nothing name no store, and do not come back.

## What real clusters showed

- Of three salvages at once from three folders, one loads and two are refused. That is the ledger's doing: a lock on the operator's folder cannot see the others.
- The manual advised wiping a fenced minority of keepers. If the lost write was a load, another shard's replicas had all set their data aside, and with the fence gone nothing could bring them back. A salvage now notices such a shard, and fences the store itself.
- These needed no fix: prefix claims, staged writes with wiped replicas, three unrelated histories, a fence within one history, `--without` for a zone, and `--without` at the first start after an upgrade.
- Wrong guess: that 72 keepers starve on a member's three images. In one process, with 24 stores, an image of 4 MB and 50 writes a second, all had refilled 2.2 to 2.7 s after a forced start.
  They now wait for an image and share it, and took 2.3 to 3.2 s. So waiting helps only callers that come one after another, who were refused.
