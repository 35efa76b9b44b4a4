# Fixes that were written for 0.5.0 would have broken the upgrade from it

Status: fixed

- **Found by** reading their diff against the release. They were written as if level 2 were still unreleased.
- **How it would have shown.**
  - Members of two releases would have decided differently on a read of a store's graph names, and on a standby's `keys-ended`.
  - A node of 0.5.0 would have failed on the tags of an edited replay and of an undelete.
  - It would have met rival branches and fences for lost drops, which it does not expect.
  - A backup's `origin` had a new field in its middle, so no backup of 0.5.0 could be restored.
  - `/standby` gave `primary` as a list. A `promote` of either release would have found no address at a gateway of the other, and left two clusters writable.
- **Fix.** The rules and tags wait for level 3. The new field is at the end of `origin`, and written only from level 3. `primary` is one address again, and the others have a field and a header of their own.
- **Cost.** A gateway of 0.5.0 does not give its cluster's level, so `promote` takes two runs for such a primary, as for one of 0.4.0.
- **Tests.** `LedgerStateTest`, `LateKeeperScenesTest` and `LostDropScenesTest` try both levels. `KilledClustersTest` and `BackupKeysTest` open what 0.5.0 wrote.
