# A standby kept what its primary had removed, and lost a source for good

Status: fixed

- **Found by** a tester of backups.
- **How it showed.** After a restart of the follower, or in a planned move, a cleared `--schema` and a removed query stayed. A store that was recreated on the standby never got its source again.
- **Cause.** The follower compared the backup with what the same process had given earlier, and never with the standby.
- **Fix.** `StandbySettings` reads the standby's settings before each step, and sends the difference. A folder that is behind the standby gives no settings. A planned move now takes the standby to the retired primary's very last version, so that a follower that still runs counts as behind.
- **Cost.** Named queries and a schema that an operator gave the standby itself are removed.
- **Tests.** `TravellingSettingsTest.aNewFollowerRemovesWhatThePrimaryHas`, `soDoesAPlannedMoveBesideAFollowerOfAnOlderBackup`, `anOlderCopyOfTheBackupTakesNoSettingBack` and `aRecreatedStoreGetsItsSourceAgain`.
