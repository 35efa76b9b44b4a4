# Dated idempotency keys

**Problem.** Bounded memory [cannot tell every used key from a new one](bugs/expired-key-applies-twice.md), so a repeat applied again after 2.25 million others. A key that carries its time can be refused instead. That must survive snapshots, backups, standbys and salvage, and any client's clock.

**Decided.** A UUID of version 7 is dated. The ledger keeps a **horizon**, the latest date of any key of which nothing is left, and refuses an unknown key at or before it. No clock takes part in that rule, so no wrong clock makes a write apply twice.

- **The date replaces the second half of the key's hash.** Keys travel as rows of 32 bytes in six places, which all carry dates now with no new format. 64 bits of hash remain, as for expired keys.
- **A table that leaves keys out has the horizon as one more row.** That covers a backup, a salvage, and a change stream that is read after its keys have expired.
- **Gateways send the date at every level,** as an alias that an earlier ledger does not find. Otherwise a gateway that had yet to hear of level 3 would miss a key that another had recorded with its date.
- **The horizon follows the expired keys' queue,** in steps of 16,384, and not the table of whole keys. That gives a long load, or a slow clock, nine times as long.
- **A key from the future is kept whole until its time.** Once 10,000 are kept for that reason, keys that are over a minute ahead are refused.

These were turned down on paper:

| Option | Why not |
|---|---|
| Refuse every key that is ahead of the gateway's or the leader's clock | One wrong clock in the cluster would refuse every client's writes. |
| Forget the earliest date first | One client that is a year ahead fills the table, and then takes the horizon there. |
| Keep the intervals in which keys were forgotten | That client's interval would refuse everyone a year later. |
| A list of dated keys beside the others | It needs a new command, route, stream line and backup format. |

**What it leaves.** If the leader's clock and a client's are both far ahead while that client's key expires, the horizon can pass the true time, and dated keys are then refused until it comes. Undated keys still work. Keys that were recorded below level 3 have no date.
