# An earlier version was restored without its `--no-copy`

Status: fixed

- **Found by** a tester of backups.
- **How it showed.** A `--no-copy` store was dropped, and the backup ran again. `restore --to` brought its data back, and gateways copied it.
- **Cause.** A backup has only the newest settings, which name only live stores.
- **Fix.** The origin also notes the version at which each store ceased to be `--no-copy`. A restore of an earlier version confines the store, and so does a standby until it has passed that version.
- **Tests.** `TravellingSettingsTest.anEarlierVersionIsRestoredWithItsNoCopy` and `aStandbyPassesThroughItWithThatNoCopyToo`.
