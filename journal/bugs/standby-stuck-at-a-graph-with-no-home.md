# A standby stopped for good at a graph with no home, though a later base led past it

Status: fixed

- **Found by** tests of operators' tools, in a random run of upgrades.
- **How it showed.** A store was dropped and added again before `upgrade --finish`, and one write went to an old graph of it and to another store. The standby stopped there, [as it must](standby-misplaces-graphs-of-readded-store.md). It also stayed there once the folder had a later base, so `promote DIR` failed.
- **Cause.** A follower went on to a later base only past damaged files.
- **Fix.** It does so past any write that it cannot use, which includes `UnknownHome`.
- **Test.** `StandbyTest.aLaterBaseLeadsPastAGraphWhoseStoreTheBackupDoesNotName`. The outside test's case now holds.
