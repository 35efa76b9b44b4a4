# Old releases leave the live path

## The problem

The replay of ledgers from before 0.4.0 took 1,000 lines inside the ledger's state machine, and the repair of 0.2.0's graphs 370 inside the gateway. Many files asked for the cluster's level only so that a running node of 0.4.0 would understand them.

## Which clusters may mix

| Option | Why not, or why |
|---|---|
| A new node takes every cluster to be at level 2 | A level spreads with the first hello. One node started by mistake would end every running node of 0.4.0. |
| The first cold start raises level 1 to 2 | An era's first entry does not note the last version below a level, as `--finish` does, and the change feed needs that to refuse writes that 0.4.0 kept. Changing the rule would let members of 0.5.0 judge the entry differently. |
| Level 1 does not open at all | Data of 0.4.0 would need 0.5.0 in between. |
| **Level 1 opens, but only among nodes of this release** | Built. No file and no ledger rule changes, and only messages go. |

The hello now names levels 2 to 3, so 0.4.0 and this release refuse each other's calls in both directions. A node of 0.5.0 is refused while the cluster is at level 1. `LevelGate` asks the members before the node touches its folder, and says what to do.

Every peer therefore reads level 2's messages. That removed the listing of changes without kept states, joining a Raft group without an enrolment, unguarded calls between members, `restore` at a gateway of 0.4.0, and ten checks of the level. The checks that guard a file, a ledger rule or the gateways' part in a cold start stay, since a cluster runs at level 1 until its operator finishes the upgrade.

## What moved

`server/upgrade` has the replay and the repair. The node hands them to the ledger and the gateway through `EarlierFormats` and `StartupRepair`. The price is that the ledger's tables and rules are public, though nothing outside can reach a running member's.

Three things stay where they were:

- `LegacyCatalog` fills the catalog's private fields. Moving it would have let any module build a catalog that breaks its invariants.
- `KeySalts` and `LegacyGap` are no migrations. They are data that old releases left, which requests and replicas must honour for as long as it exists.
- `LegacyStrayGraphs` answers for a repair that was put off while a store is down. A query pays one look at the settings for it. Finishing every repair before any request would turn one lost store into an outage of all.
