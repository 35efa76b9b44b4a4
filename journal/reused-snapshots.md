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

## On 48 machines

Steps of 15 s at 15,000 a second, on [very uneven hosts](direct-rounds.md#the-run-on-48-machines). The setting was changed four times under that load, and no answer was wrong or stale. Times are in ms.

| Between the gateways and the members | Reuse | Queries' p50; p99 | Refused | Writes' p50 |
|---|---|---|---|---|
| 2 | Off | 11.9; 76 | Next to none | 69 |
| 2 | 50 | 4.4, 5.7, 19.7; 259, 40, 279 | Up to 0.5% | 118 to 140 |
| 80 | Off | 184; 522 of those answered | 18% | 713 |
| 80, through relays | Off | 219; 610 of those answered | 23% | 737 |
| 80 | 200 | 6.3, 5.8; 232, 204 | 0.2%, then none | 631 to 655 |

The three steps with 50 each had another rule for choosing gateways, and the drivers' own hosts set most of their tails. So the option gains about 6 ms at the median nearby, and is what makes a distant gateway usable at this rate.

The distance was added to a running cluster. Direct rounds then took longer than the nodes' patience, which goes by the quickest round that each has had, so most rounds of the row for 80 went through relays too. A gateway that starts far away was not measured.
With three rounds out at most, a distant gateway also waits up to a third of a round trip for the next. That leaves little slack in a reuse of 200, which is a likely cause of its p99.
