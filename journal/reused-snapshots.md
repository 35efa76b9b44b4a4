# Reusing a snapshot

**Decided:** `cluster reuse-snapshots MILLISECONDS` lets a gateway give queries a snapshot whose round began that recently, and holds each acknowledgement back for a tenth more. It is off by default, since a machine that is frozen with its clock breaks it.

## The problem

Even a [direct round](direct-rounds.md) costs each query a round trip, which at a second site is 80 ms. Without a clock it cannot go. With one there are two designs. Leases make each write wait for every gateway, so one dead gateway stops all writes for a lease. A fixed delay needs to hear from nobody. We built the delay.

## Why it is safe

A round that begins after a majority knows a version returns at least that version. So once the time of reuse has passed since then, no gateway has an older snapshot.

- **The leader holds the answer,** and not the gateway that took the write. That gateway may not have heard yet that the option is on, and `cluster` commands have no gateway.
- **A change of the setting** may replace a longer time. A process that sees a value which is new to it waits out the longest, 250 ms, from when a majority knew that value. Each value has a random stamp, so on, off and on again is not missed. Two steps by the command (stop reusing, then stop holding) were turned down, since two operators could interleave them.
- **A write that finds nothing to do** sends the ledger nothing, but its snapshot may hold a write that is still held back. So its gateway holds it from the time of that snapshot. A write that commits has waited that long anyway.
- **Only `/sparql`, `/update` and `/api` reuse.** The change stream and `version=` are given versions that another gateway has shown, so they take a round when they need one. The lease of a primary with a standby counts a reused snapshot as 250 ms old.

`SnapshotReuseTest` cuts off a reader that has just renewed its snapshot, and `hindsight faults --features reuse` switches the setting under load.
