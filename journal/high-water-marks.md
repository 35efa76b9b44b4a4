# Gateways as witnesses of a cold start

Three bugs had one form: the ledger started from an outdated log, because no member or keeper that answered knew better. The earlier proofs that nobody could tell left out the gateways, which had acknowledged the missing writes.

A gateway keeps the era and version that it has last seen (`GatewayWitness`). It syncs that mark before it acknowledges a write, and never lowers it. It registers in the ledger's log in each era, and introduces itself to the members while the ledger is down. A cold start asks the gateways before the keepers, and does not go on from a log that ends before a mark. All that a gateway sees has settled, so a sound log is never behind one.

- Silence is no evidence. While a replica node is silent, and running keepers do not rule out a later log, half of the registered gateways must answer with a mark. If most members have visibly lost entries, or `--without` is what makes the quorum, all must. Starting the silent node ends the wait too, and forces nothing.
- A forced start heeds only marks of its own history, and only if the stores that it hears are a quorum. Naming a gateway in `--without` overrules or excuses it.
- If every replica node answers with its log, marks are not heeded. An operator has then put back the whole cluster, and there is nothing to wait for.

**Turned down.** Waiting for every replica node, or every gateway, at each cold start. One dead machine would then stop a large cluster after any power cut.

**Wrong guesses.** The first version used the gateway's catalog alone. It passed the simulation and failed on real processes, where the ledger was killed after an acknowledgement and before the feed had brought that write. The second saved the mark five times a second. But in a power cut under load, the writes that only two keepers have are just those of the last milliseconds. The simulation had hidden that by keeping marks in memory; it now runs the real class on a disk that loses what is not synced.

**Cost.** Each write waits for one more sync, of one sector in place, which it shares with the writes beside it. A gateway whose disk fails or stalls for a second goes on with its mark in memory.
