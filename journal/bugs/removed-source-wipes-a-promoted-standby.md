# A removed source came back at a promotion, and deleted later writes

Status: fixed

- **Found by** a tester of backups. That `--no-copy` lagged in the same way was found by reading.
- **How it showed.** A source was removed, and ten triples were written to its store. After a promotion or a restore, the source was back, and its refresh deleted all ten.
- **Cause.** Data was saved every second, and settings every 30. The follower also read the head again without the settings.
- **Fix.** Each round reads the settings of one version, saves them, and then saves the writes up to exactly that version. A follower goes no further than the head whose settings it has given. See [settings that travel](../travelling-settings.md).
- **Tests.** `TravellingSettingsTest.aStandbyWithAWriteHasTheSettingsFromBeforeIt`, and `RandomSettingsTest`.
