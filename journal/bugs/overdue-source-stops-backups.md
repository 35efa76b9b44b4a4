# A source that was overdue stopped every new backup

Status: fixed

- **Found by** a tester of backups.
- **How it showed.** While one store was past its `--max-age`, `backup` into a new folder saved nothing, and a second `restore` failed.
- **Cause.** An export counted as a query with a variable predicate.
- **Fix.** The exports of `backup`, `restore` and `promote` ask for the data at any age, by a header that earlier gateways ignore. Other exports are still refused. The look-ups behind `/stores` and `/predicates` pass the same gate no longer.
- **Test.** `TravellingSettingsTest.aSourceThatIsOverdueStopsNoBackupAndNoRestore`.
