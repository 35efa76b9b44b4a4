# Simulating lost ledgers

`RandomFaultsTest` runs `LossStorm`: three stores on ten nodes, with the real state machine, roll call, notary, rebuild, committer and replicas, in virtual time.
A seed empties the ledger or puts it back about ten times, often twice in a row, just after commits that only some replicas heard of. Gateways run on.
Around that come claims and settings, splits and drains, wiped and absent nodes, overrides, waivers and rebuilds.

Raft is left out, so a member that returns late is in `LedgerFaultsTest`. Hosting and the dossier's files are stand-ins, and there are no loads.

## With a rule taken out

The test requires a seed that fails without the rule and passes with it. These counts are from runs made while the workload was still being sharpened.

| Rule | Seeds that failed | With |
|---|---|---|
| The roll call after a cold start | 4 of 50 | An acknowledged write lost; a version given twice |
| An empty replica vouches for nothing | 2 of 90 | An acknowledged write lost |
| Stores note facts before they are acknowledged | 38 of 50 | A claim or a revocation lost |
| Eras | 32 of 50 | A claim lost |
| Dossiers keep proofs | 2 of 60 | A seen write lost |
| Logs are kept for other shards | 2 of 50 | A torn write |
| Queries wait for confirmation | 1 of 50 | A seen write lost |
| Holds | 4 of 45 | A torn write |
| A confirmation names its write | 2 of 90 | An acknowledged write lost |
| Dossiers keep idempotency keys | 1 of 20 | A write applied twice |
| A shard's gaps* | 3 of 20 | A shard never comes back |
| A rebuild has nodes note its mark* | 20 of 20 | Two rebuilds give one version |
| The roll call of nodes outside the layout* | 20 of 20 | A version given twice |

Chance does not meet those marked *, so `AimedLosses` adds a scene for each, in seeds of their own. A later write covers up a missing gap, so that scene comes last.
A gateway's refusal to read a waived store is in `gateway`, which the simulation does not run. [The fault checker](fault-checker.md#the-rules-that-it-had-missed) catches it.

## What it found

[A write acknowledged by a later commit](bugs/ack-by-a-later-commit.md), [a query that outlived a rebuild](bugs/waiting-query-outlives-rebuild.md), [a waived shard ended at one copy](bugs/rebuild-ends-waived-shard.md),
[a rebuild from an old layout](bugs/rebuild-from-old-layout-empties-stores.md), three mistakes in [the holds](bugs/waived-store-tears-write.md), and [facts that only a waived store noted](bugs/waived-store-alone-noted-a-claim.md), which is open.

## Further seeds

`RandomFaultsTest` runs seeds 0 to 99. Seeds 1,000 to 4,999 failed 16 times. With the fixes below they fail 5 times, and seeds 5,000 to 6,999 fail 6 times, each of which failed before too.
A fix shifts a seed's later draws, so a seed that passes proves nothing. `LossScenesTest` and `RestorationTest` play the causes step by step.

| Cause | Of the first 4,000 | Of all 6,000, after the fixes |
|---|---|---|
| [A lost commit that replicas had heard of](bugs/replica-applies-a-lost-link.md) | 1 | 0 |
| [A split's halves miss restored commits](bugs/split-misses-restored-commits.md) | 2 | 0 |
| [A left-out replica misleads a rebuild](bugs/left-out-replica-misleads-a-rebuild.md) | 5 | 0 |
| [A key that only a waived store kept](bugs/waived-store-alone-kept-a-key.md) | 1 | 0 |
| [A version that the roll call did not hear of](bugs/cold-start-gives-an-unheard-version-again.md), fixed since | 4 | 4 |
| [A write found late follows a later one](bugs/held-write-passes-a-later-one.md), open | 3 | 5 |
| [A rebuild rests on one replica](bugs/rebuild-rests-on-one-replica.md) | 0 | 2 |

Under the simulation's earlier draws, seed 172 tore a write by the first cause of the left-out replica, and seed 438 is the write found late. No check was wrong.

With the whole of [the attempt at the rebuild that rests on one replica](bugs/rebuild-rests-on-one-replica.md), half of which was withdrawn, seeds 0 to 2,999 fail 7 times. Three failed before (438, 1589, 2595). The draws of the other four have shifted, and each also fails if the attempt is turned off from the write in question on:

| Seed | What breaks | Cause |
|---|---|---|
| 1868 | The voters of a shard differ | A cold start gives a version again |
| 1880 | A write follows a later one | Not traced; it looks like the write found late |
| 1400 | An unacknowledged write to two stores ends in one | [Fixed since](bugs/rebuilds-with-waivers-spoil-unacknowledged-writes.md), in scenes of its kind. A rebuild with a waiver renumbers a shard's later commits and holds the write. The next hears a replica that has them all under their first versions, and restores the write only in the other store |
| 2870 | A repeat is acknowledged, and its write is in no store | The same. A rebuild drops the unacknowledged write, and after the next its key is known |

With only the half that was kept, seeds 0 to 599 fail once, at 438. Seed 1868 fails too; 1400, 1880 and 2870 pass, which shows only that their draws differ.

With [the skip at a cold start](bugs/cold-start-gives-an-unheard-version-again.md), seeds 0 to 1,499 fail 3 times. Seeds 741 and 1021 have the symptom of the write found late.
Seed 1442 tears an unacknowledged write, with no skip in its course: one rebuild holds the write, the next waives the holder and restores the write in the other store, and the third leaves the holder without it.

## On real clusters

- 70,000 keyed writes, a lost ledger and a rebuild: of 7,450 repeats each got its first version, and none applied again.
- Four of five members wiped, the fifth back before the rebuild, then each member killed in turn under a write: nothing lost.
- A store moved to new nodes, an old ledger, and a waiver: the ledger asked for a rebuild, and no data was deleted. A member that had missed an override then returned and counted.
- The default store lost for good, and brought back empty as the manual says: the other store kept its data.
