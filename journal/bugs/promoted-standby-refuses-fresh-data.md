# A promoted standby called fresh data too old

Status: fixed

- **Found by** a tester of backups.
- **How it showed.** With `--max-age 1d` and the source's server lost too, queries got 503 from the promotion on, although the data was a minute old. A restore did the same.
- **Cause.** Only a source's order travelled, and not its last refresh.
- **Fix.** The backup has the time of each last refresh whose data it holds. The standby or the restored cluster is told of it after it has that data. A source with `--every` is still refreshed at once.
- **Limits.** The age rests on the clocks of the machines that run `backup` and `restore`. A backup that only 0.6.0 has written has no such time.
- **Test.** `TravellingSettingsTest.dataKeepsItsAge`.
